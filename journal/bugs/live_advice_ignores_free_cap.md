# A live viewer stayed on the lowest rung with the cap free (K103)

**Found by** the work on [another bug](calm_live_ladder_has_no_fallback.md).

**How it showed.** A viewer of a channel that no two boxes relayed was never advised up.

**Cause.** Live advice did not count on the origin at all.

**Fix.** It does for a channel that is no throng, while the origin has 32 times the rung's rate to spare, four times what a film needs.

**Test.** `LiveAdviceTest.itClimbsWhileTheCapIsFree`, which was expected to fail, and `itLeavesASmallCapToOthers`.

**Cost.** Thin channels take more of an idle cap. These are downgrades per 100,000 on seed 1, before and after this and the other fixes to relays, jams and origins that came with it. None refused anything.

| Scenario | Before | After |
|---|--:|--:|
| `homes-match` | 1,744 | 1,720 |
| `town-final` | 15 | 15 |
| A tenth of `live-close` | 19 | 19 |
| `homes-outage` | 468 | 390 |
| `town-blackout` | 8,666 | 8,666 |

Of worlds 700001 to 700040 at 300 boxes, 32 ran and kept the promises. Refusals changed in one: 700017 refuses 60, for 0. `perfect-storm` was not run.

**World 700017 was chance.** Its 60 are three requests for films, on a rung of 12 Mbps, after half a region's boxes had frozen. On seeds 1 to 5 it refuses 100, 60, 80, 60 and 161 with this fix, and 60, 20, 120, 120 and 20 without.

**A regression.** [Large crowds counted on the origin too](crowd_counts_on_origin.md).
