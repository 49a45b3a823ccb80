# A standby for a live channel

## Problem

With its one publisher killed, a channel stood still and `explain` said that nothing was wrong. Publishing again made a new
edition. The aim was a takeover within two segments.

## Options

Only the last was built; the others were set aside by reasoning.

| Option | Why not |
|---|---|
| The standby commits a new edition | It needs control, homes hear of it only at their next poll, and every relay starts again. |
| A lease at control or the origins, renewed by heartbeats | A publisher whose encoder has died goes on renewing. It would need a second rule for that, and a fence as well. |
| **Watch the origins, and take up the same edition** | Chosen. |

The last index already says what players have, so it is the only state to hand over. Origins take each key once, which is the
fence. The standby looks for the last published segment's bytes in its own encoder's playlist: if they are there it carries on
unseen, and otherwise it splices as after an encoder's restart.

Waiting for silence alone is not enough. When a shared encoder resumes after a stall, both publishers see the segment together, so
the standby also lets its own news age by a quarter of a segment.

## Result

ffmpeg, two rungs in 2 s segments, served by nginx; the first publisher got SIGKILL. The standby took over 3.0 s after the last
segment. One segment reached the gateway 1.37 s after it was finished, against 0.16 to 0.40 s for the others, and there was no
discontinuity.

A seeded test pauses publishers and kills them between a segment and its index. It found that a publisher that woke after a long
pause announced a discontinuity that no player would see, before it learnt that it had been overtaken. Notices now wait for the send.

## What was wrong

"Origins take each key once" is no fence with two origins. See [takeover.md](takeover.md).

## Details, as of 0.7.0

A waiting publisher reads only manifests. It takes over with segments that continue the channel's last one, or that it saw appear since, so an
encoder that stopped earlier gives players nothing and ends nothing. If the channel ends while its own encoder runs, it starts the channel again.
