# A listed gap became a segment

**Found** in [the work that was never released](../unreleased-work.md), whose fix this is.

**Cause.** A publisher that joins a long window starts on its newest 40 s. It listed the rest as `EXT-X-GAP`, and took each tag away once it had read that segment. So players were told that media was missing which was only late.

| Option | Verdict |
|---|---|
| Read the whole window first | Not built. The edge would wait for hours of video. |
| Leave the past out, as 0.4.0 did | Viewers could not start over. |
| **List the segments as the source does** | Chosen. The index notes such a playlist, and a gateway holds a request for a file or range that has not been read, and then answers 503. |

**A failed try.** The first form still read only from the newest. A viewer who started over would then be refused until the very last, so the past is now read from both ends.
It also left entries unread in a recording whose source had gone, and let a restarted encoder fill a promised name: `whatIsStillUnreadAtTheEndBecomesGaps` and `aPromisedNameNeverGivesTheNextRunsBytes`.

**Tests.** `LongPastTest`: `aSegmentThatIsYetToBeReadIsNoGapAndIsNotDenied`, `aRangeOfAFileThatIsPartlyReadIsNotDenied` and `whoeverStartsOverNeedNotWaitForTheRest`.
`LiveCdnTest.aLongWindowIsJoinedAtItsEdgeWithWhatItsStartSaid` pinned the gaps, and now forbids them.

**Cost.** A player that seeks into the unread middle waits, where it skipped. A home of 0.5.0 answers 404 there, so homes are upgraded before publishers.
A segment that turns out to be missing becomes a gap, which also changes a listed entry: players skip a gap, where a 404 would stop some.
If the encoder restarts first, the unread middle stays a hole in the track, at which the library says `NOT_PUBLISHED`.

## Details, as of 0.6.0

A long window's past is read from both ends, also after a takeover. A segment that cannot be had becomes a gap. An MPD gets its past after its end, as after a leap.
