# N29: an origin that was offered too many small transfers finished almost none

**Found by** `bench origin --cores 1 --segment-kb 20`, in the checks of 0.7.0.

**How it showed.** Offered four times what its core could send, it finished 3 to 19 Mbps in time.

**Cause.** Refusals and new connections had no bound, and took the time for sending. The figure for what the machine can send then fell with what was sent, and the core refused by it, after the dear check of the ticket. The benchmark's generator drowned too, which made it look worse.

**Fix.** [`Refusals`](../goodput.md#an-origin-that-turned-everyone-away) gives them 4% of the time. Beyond that the kernel drops new connections. Three runs now finish 1,618 to 2,056 Mbps, where the core can send about 2,000.

**Cost.** In a flood a newcomer meets silence, whatever its rank. A mild overload loses 4 to 10% to connections that are made again. Only Linux shortens the backlog.

**Tests.** `OriginOverloadTest`'s three on refusals, and `SharesTest.anOriginThatIsShortOfCpuAsksForFewerBids`.
