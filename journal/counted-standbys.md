# Control counts standbys, so that a publisher knows when to leap

## Problem

A takeover in the same edition left its only traces on origins' disks. If those came back old or empty, the overtaken publisher went on with its own numbers, and players saw them
[go back](bugs/emptied_origin_sets_numbers_back.md). So did a new publisher on the first encoder, which found its own segment in an old index. A publisher also looked at the catalogue and then listed, in two steps.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Leap at every new edition | With one origin, each restart would cost an `EVENT` its past, and stop mpv on an MPD. |
| Control grants each term | A takeover would need control, which it has never done while origins are well. |
| Numbers from the clock | Every takeover would leap, and a channel would no longer have its encoder's numbers, which a fallback needs. |
| A publisher infers from its own silences that nobody took over | It cannot tell an origin that is down from one that only it cannot reach. |
| **Control counts a standby when it begins to wait** | Chosen. A standby has just asked control for the edition then, and whoever goes on in a new edition needs control anyway. |

A publisher that cannot claim leaps unless the count rules out any other writer. The listing names the edition that it follows and the count that it relied on, and control refuses it if either has changed.
A plain `--live` that relies on its claim first seals the edition, with a term that no standby can pass. It seals only once: sealing at each try would drive a quick standby into new editions ahead of it for ever.
The leap grows with the age of the last known index, since a disk may be older than the day that 100,000 numbers cover.

An MPD now leaps too. Periods whose segments are lost leave it as soon as the new one is offered. The guess was that they had stopped dash.js in the first attempt, but that was not all.
On real processes, with a paused publisher, a dead standby and the only origin emptied, no number went back and hls.js stood for 2 s. dash.js stopped, and had not gone on 23 s later (one run, not traced).

## Cost

Needless leaps: when every origin restarts under a channel that has had a standby, and when an origin is away at a takeover of an edition that has had two. Most have [since been removed](bugs/needless_leap_drops_event.md).

## Tests

`HandoverTest`, from `aPublisherThatWasOvertakenLeapsThoughNoOriginRemembersIt` on, and `ControlStateTest.anEditionFollowsOnlyTheOneThatItsPublisherKnew`.

## Details, as of 0.6.0

A running publisher keeps its edition through clean restarts of origins, even of all at once, and needs no control for that. It takes a new one if all that it reaches have restarted, and one has crashed, is on another disk or stays away,
since a takeover may then be hidden. It leaps if a standby has claimed the edition, or is no longer there to say that it has not; or if they have lost it and it has no MPD. A long past does not count as lost while the spool or a silent keeper may have it. Before a leap drops an event's past or a window of a minute, origins that are away get 30 s. A standby holds such a leap back as long, if those in reach have restarted cleanly.
Control counts each standby as it begins to wait, and lists a new edition only in place of the one that it carries on. Standbys of 0.4.0 are not counted, and a restored backup of control forgets the later ones.

If the origins have lost every index, a standby leaps from the last that it read, after 5 s. Having read none, it begins a new programme. After a leap over lost segments, dash.js may have to reload. `tools/two-sites` tries this through cuts and crashes.
