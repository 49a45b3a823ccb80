# A slewed clock took an origin over its share

**Found by** a model tester, as a lead. The manual had been given a condition on chrony's setting in place of a fix.

**Cause.** Limiters earned bytes by `CLOCK_MONOTONIC`, which chrony may run 8.3% fast while it mends an offset.

**Fix.** The origin's and the directory's limiters read `CLOCK_MONOTONIC_RAW`. Leases stay on `CLOCK_BOOTTIME`, as they must count a suspension: 8 s on the slowest clock is 8.73 s, and control's 9.5 s on the fastest is 8.77 s.

**Not chosen.** Reading that clock in `Loop`: Netty's timers would disagree with it, and every application with the library would need the native call.

**Cost.** A native call for each piece that an origin sends, beside the one for its lease. It was not timed.

**Test.** `SlewedClockTest` runs a real pacer in a process whose monotonic clock runs twice as fast, and failed before. The directory's one line has no test.
