# A browser behind the edge of a one-file channel got 404

**Found by** a model tester of clients and publishing.

**How it showed.** In Chromium, hls.js and Shaka went back 30 s in a channel of byte ranges, and got 404 for listed segments.

**Cause.** The file's tag changes as it grows. Chromium had stored earlier ranges, and sent the old tag in `If-Range`. That means the whole file, whose start had left the window.

**Fix.** Ranges of a live stream are `no-store`. A tag that stayed while the file grew would be untrue, and would let a cache answer 304 for a shorter file.

**Test.** `LiveRangesTest`, seen to fail first.
