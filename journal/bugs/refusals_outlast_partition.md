# Refusals went on after a region's partition had healed

**Found by** [a drill on 108 machines](../many-machines.md): 0.3% of the region's requests were refused 10 s after a cut of 15 s, tailing off over a minute.

**What it was not.** The simulator has no such tail. With the same cut of a region of the drill's size (50,000 boxes, 10,000 viewers, and most of a live crowd of 2,300), it refused nothing that was due later than 5 s after the healing.
Nor can TCP's back-off outlast the cut, since a home drops a connection on which an origin is silent.

**Cause.** What the simulator lacks is late timers, and the drill's machines were up to 77% busy. A strained home doubles its rest with each try that brings nothing, up to 8 to 12 s, and only being served ended that.
Behind a cut, a live viewer's tries all go to the origin, and all fail. Afterwards it rested through whole requests without a single bid, while up to 30 of its relays had the segment.

That was shown on a copy of the cores that gave `Strain` its sign from the cut until 10 s after the healing, in a region of 2,000 boxes. It fits the drill, but is not proved to be all that happened there.

**Fix.** When a box first has what a resting home waits for, the rests start over. That happens once until the home is served, so [a full host](../full-hosts.md) loses at most one round of its back-off.

| Refused | In all | Due 5 s or more after the healing |
|---|--:|--:|
| Without strain | 150 | 0 |
| Strained | 158 | 13 |
| Strained, with the fix | 106 | 1 |

**Not run.** The drill was not repeated, and no really full host was tried. Unstrained homes never rest, so no simulated scenario changes. A home that stays strained still rests after boxes have failed it, and may be refused for that.

**How long that lasts.** On a `Stage`, 30 viewers and 60 boxes went through a minute of stopped boxes, of a cut, or of broken transfers, on demand and live. The viewers' timers stayed 0, 60 or 200 ms late.
None of the 18 runs refused a request that was made 8 s or more after the fault. Nor was any refused when 300 viewers started at one instant among 600 boxes. Work takes no time there, so this says nothing of a host that is really full.

**Test.** `StrainTest.strainedViewersPlayAChannelAgainAsSoonAsItsRelaysHaveIt`, written first and seen to fail.
