# slewed_clock_passes_reservation

**Found by** a model's reading of 0.7.0. It was never seen against the whole cap, since senders leave more than 8% of their reservations unused.

**Cause.** `Senders.quota` metered its rate by `CLOCK_BOOTTIME`, which a time daemon may run 8% fast. It needs that clock for its leases, which must end during a suspension.

**Fix.** `KernelClock.unslewedSinceBoot` is the raw clock plus the time suspended, which is `BOOTTIME` less `MONOTONIC`. Scaling the rate would not do: the window of one second would still be short.

**Cost.** Three readings of a clock for each datagram that a shard sends a home, in place of one. It was not timed.

**Test.** `SteadyClockTest`, on made-up clocks.
