# A listed gap became a segment

**Cause.** A publisher that joins a long window starts on its newest 40 s. It listed the rest as `EXT-X-GAP`, and took each tag away once it had read that segment. So players were told that media was missing which was only late.

| Option | Verdict |
|---|---|
| Read the whole window first | Not built. The edge would wait for hours of video. |
| Leave the past out, as 0.4.0 did | Viewers could not start over. |
| **List the segments as the source does** | Chosen. A gateway holds a request for one that has not been read, and then answers 503. |

**Left.** One that turns out to be missing becomes a gap, which also changes a listed entry. It never had bytes, and players skip a gap where a 404 would stop some. A byte range of a file that is partly read is not held.

**Test.** `LiveCdnTest.aLongWindowIsJoinedAtItsEdgeWithWhatItsStartSaid`.
