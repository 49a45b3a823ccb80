# What the sweeps of random broadcasts left

**The mark of 100,000 new seeds without a failure is far from met.** About 3.6% of new seeds fail, and some 6,000 were played. Six shared cores played two to seven a second.

| Code | Oracle | Seeds | Fail |
|---|---|---|--:|
| d2a98ef7 | The first | 0 to 1,999 | 168, or 8.4% |
| [Late periods](late-periods.md), what a gateway has listed, and appending restarts | The first | Those 168 again | 103 |
| [Leaps](landing-a-leap.md), joins, seams and [the library's order](holes-in-the-library.md) | Narrowed; it failed 78 of 800 before these | About 1,200 from 2,000 | 71, or 6% |
| Lost parts, subtitles, gaps, pages and answers across editions | Narrowed | About 1,800 from 4,000 | 79, or 4.4% |
| Blackouts, withdrawn MPDs and a join's gaps | Narrowed | About 800 from 10,000 | 29, or 3.6% |

The last three sweeps were stopped early, so their counts of seeds are rough. Each row has several fixes, which were not measured apart.

## What is left

[open.txt](../box/src/test/broadcasts/open.txt) has a story for each kind that was shrunk. Many rarer failures were not.

| Share of the last sweep's failures | Kind | Why it stays |
|--:|---|---|
| 13 of 29 | Parts that were listed by the lowest rung's, of a segment that its own rung never had, get 503 | A gateway cannot tell a part that is slow from one that was never made. The publisher could break a rung off once the lowest is two parts ahead, if gateways waited as long. That needs trials with real players in a shortage. |
| About 4 | An MPD's growing segment is withdrawn or moves | [On purpose](late-periods.md#a-growing-segment-that-is-never-finished), or [at a leap](landing-a-leap.md#what-is-left) |
| The rest | One or two seeds each, most with three or more faults | No time |

Four more kinds are choices between two wrong answers, or were only read:

- A rung that is behind at a takeover gets a gap, so that [rungs begin together](one-seam.md#a-playlist-that-was-behind-at-a-takeover).
- In an MPD, whichever of sound and pictures was ahead at a takeover comes again. The other would lose a segment otherwise.
- A file that is written in place is known to be whole only when the next begins. So before an ad, an MPD without a timeline stands still for 5 s. `ChunkedSegment` could end at its period's end, if it heard of that in time.
- Beside a playlist, a backlog with an ad that recurs is placed twice, since the MPD takes the ad's last airing for its first.

## On real processes

Scripted encoders showed three of the kinds on 0.7.0, and none on this code, once each: an appending restart, a gap in place of a run's first segment, and empty subtitles that gained the next run's cue.
Scripts for a promised ad and a blackout held on both, so they show nothing. An MPD borrowed parts on both. The other kinds were shown only by their stories.
