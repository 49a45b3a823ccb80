# A period that is announced late

## Problem

A low-latency MPD lists a segment once its first part has come, and one without a timeline takes segments by the clock. Either way players may have a segment in one period
before the source says that it begins the next. It was then listed twice, or moved. That was 73 of the 168 seeds of 2,000 that failed at d2a98ef7, the commonest cause by far.
An [earlier fix](bugs/next_period_segment_listed_in_old.md) had stopped an MPD from borrowing the parts of a playlist beside it, which 0.7.0 did, and left the rest.

## Options

| Option | Why not, or why |
|---|---|
| List a growing segment only if the source vouches for its period | That was the earlier fix. No source vouches: an open period says nothing of its end. |
| Never list a segment before it is whole | Players of a timeline ask only for what is listed, so that is the end of low latency. |
| Take it back, as DASH allows for a period that ends early | Players fetch and play the same media twice. |
| **What players have had stays in its period, and the next begins after it** | Chosen. A cue's period goes on with the same initialisation and media times, so either period can hold the segment. Events keep their times. |

`Overrun` decides once for each of the source's periods, for all of its renditions. It does nothing if any is new, or has another initialisation or other times:
a source that changes those unannounced breaks its own players too.

The index still says how far a gateway may list early, but `PlayersMpd` now works that out from the period that it shows, and `LiveParts` keeps nothing of periods. So an MPD borrows parts again.

**Cost.** Beside a playlist, or from a source that announces late, a cue's period begins a segment later than at the source. Its first segment is listed only when whole, as before.

## What a gateway has listed

It remembered that for each edition, by track and number, and dropped it when the channel stood still. It now goes by the programme and the name, which outlast a takeover.
An answer that has begun is finished from the next edition, if the bytes agree.

## Wrong guesses

- **The next segment could be listed early too.** The new period has no segment yet, so that one was listed in the old period in turn. The index has to say that the period has ended.
- **The first rendition could decide, and one that did not go on could do without those segments.** That was meant for a rung that joins. A model tester had the sound ahead and new pictures, and the recording [lost those](bugs/late_period_drops_new_pictures.md).
- **A successor needs no rule.** It took the source's period for the players' earlier one, whose last segment it has, and listed all of it again. One seed in 1,200 showed that.

## A growing segment that is never finished

If another encoder takes over in mid-segment, its period begins at the time of the entry that players had, and that entry goes. About one seed in 120 shows it, and it is left open on purpose.

| Option | Cost |
|---|---|
| Put the new run off by what players had, as HLS does | They see up to 2 s twice, and stay that much later until the next restart. |
| Begin it with the next segment | The recording loses up to 2 s. |
| **Begin it at the same time** | The entry is withdrawn, and its URL gives 204. Players go on where they stood, and lose or repeat nothing. [Real ones](edge-through-faults.md#dash) were tuned on this. |

The same goes for an entry whose period ends without it. Keeping it listed beyond the period's end would satisfy the oracle, and change nothing for a player.
