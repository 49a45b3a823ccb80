# Reading ahead had no real bound, and ran boxes out of memory

Also zapping_kills_box and read_ahead_exceeds_limit.

**Found by** model testers of the core and of players.

**How it showed.** Trying a dozen titles in turn killed a 1 GB box with `OutOfMemoryError`. And one scene of 30 Mbps, in a title whose mean is 6, was read 116 MiB ahead against a limit of 24.

**Cause.** Only the four newest streams read ahead, but every title is the newest in its turn, and a stream that was left kept what it had for 30 s.
The limit of one stream was a count of segments of mean size. Nothing counted bytes.

**Fix.** Means plan, and real bytes bound. `Fetcher` has one budget of 96 MiB, which goes first to the stream that was asked of last, and no stream gets over 24.
A stream begins nothing that would not fit, and lets go of the furthest segments when their first chunks show that they do not. Spares on a lower rung count too.
A relay had the same mistake, and now drops its oldest segments by their real bytes.

**Failed try.** At first a segment counted as the mean until its first chunk. In a busy scene every new one was then begun and thrown away: 301 MB were fetched for 126 played.
A segment is now expected to be as much over the mean as the one before it.

**What remains.** Up to three segments can be begun before any shows its size, so the bound can be passed until the next reading of the line, some tens of milliseconds later.
`RunCopy.bytesWith` and `Origin.open` still use means. They plan a disk's room and a queue, and the cache and the cap have their own bounds.

**Tests.** `RealSizesTest`, and `RelaysTest.aRelayKeepsNoMoreRealBytesThanItsLimitHoweverSmallTheListedSizesAre`.
