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
