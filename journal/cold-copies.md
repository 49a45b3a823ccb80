# Cold copies: getting a run from one box to many

Figures are refused per 100,000 in the simulator. Each fault was found in a sweep of random worlds, and traced by printing what the copies were waiting for.

| World | Before | Cause | Change | After |
|---|--:|---|---|--:|
| 2392: cold, 622 viewers, 24 Mbps | 24,772 | The origin ranks only a segment's first copy above viewers. That one went to a box which the other shard's copies never found. | A segment that copies still wait for after 6 s goes first again, and a starving copy keeps looking | 0 |
| 2040: cold, one rung, 2 Mbps boxes | 7,325 | Viewers, at the same rank, took the first holder's one slot, so nothing spread | Where the lowest rung is dear and a run has 20 viewers, a copy of a rare segment goes before them. With the change above. | 49 |
| launch-day | 98 s to simulate 14 | 50 copies were ordered of each run, since a crowd's growth was projected four times over | No projection in a cold fleet, where every copy waits for the origin anyway. A copy also plans less often, and the run has seven threads. | 900 s in 112 |

**Wrong guesses.** For 2040 I first ranked all of a crowded run's missing segments as urgent at the origin. It changed nothing: the origin was not the limit. Putting
copies before viewers for any crowd of three then made 2 of 600 random runs refuse for good, hence the 20. Limiting a starving copy to eight boxes saved no time, and was dropped.

**Sending again needs a bound.** The fresh sweep had a cold world, 70252, whose 5 MB segments take its boxes 20 s to pass on. Every one looked stuck, and copies took the whole cap: 99,637 refused.
With 35%, 20%, 8% and none of the origin's bytes allowed for it, that world refused 97,700, 80,872, 64,528 and, with no urgency for a crowd's copies either, 58,596, while 2392 refused
nothing until the last. It is now a tenth: 70252 refuses 68,886, 2040 refuses 183, and launch-day still nothing. The published sweep was not rerun.

**Not solved.** World 2683 has a surge on a one-rung title in a warm fleet with full, small caches, and refuses 23,314. Putting copies first there gave 22,670 to 23,853.

A random run also caught a box offering a segment that it no longer had. A shelf had come to cover a copy that was partly in, and took those segments with it when it was displaced.
