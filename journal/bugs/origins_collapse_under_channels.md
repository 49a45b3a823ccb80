# Origins under too many live channels (K65, K76)

**Found by** a run with 200 channels on overloaded cores, which [had not recovered when it ended](../keepers.md). Its load was never lowered.

**What was run.** Two real origins shared one core of a busy machine. A driver, which is not kept, gave each channel its own `OriginClient`, and sent three segments of 200 KB and an index every 2 s. One run each:

| Load | Result |
|---|---|
| 40 channels | All on time |
| Then 200, for 70 s | Almost nothing was stored: 19 of 7,000 rounds. Connections and calls timed out, and so did the health check. |
| Then 40 again | All were on time again after 25 s, and both origins healthy when asked after 70 s |
| 55, which fills the core, and both origins paused for 30 s | Back at the full rate 15 s after they resumed |
| 55, and one origin restarted | About 90% of the rounds went on being stored. Neither origin was healthy yet after 70 s. |

**Verdict.** The overload ends when the load does, and a stall does not tip a full origin into it. Nothing was changed.
While it lasts, origins fail every channel and not only the excess. From reading, each probe and call that times out costs a new TLS handshake. Forty origins were not run again.

**Memory.** With heaps of 512 MB, two origins took 48 segments of 16 MiB, and served them to 32 requests at once, while one refilled and then while the other lacked its files. They peaked at 760 MB resident, with no `OutOfMemoryError`.
Of 800 uploads at once from one client, nearly all failed with "no answer", with or without a paused peer, and memory did not grow. So 512 calls waiting inside an origin were not shown.

**Later.** `DiskCallsTest` holds 512 calls: the next is told to try again, and nothing queues.
Live uploads wait in one line, so each channel gets a share that is too small; `IntakeTest.aChannelThatWasKeepingUpDoesNotWaitBehindTheExcess` is expected to fail.
Serving the oldest channels first would pass that test, and was not built, since by reading it would not cure the run above: 200 publishers also send 800 probes and 400 questions about stock a second, outside that line.
