# A scheduler without descriptors stopped at its first greeting

**Found by** a model tester of the core, from reading.

**Cause.** A shard answers some greetings from a second port, which it opens at first use, on its loop. If that failed, the error was the loop's, and a server stops on those.

**Fix.** The datagram is dropped, like any that the kernel will not take, and the next one tries again. Meanwhile a home may take its router for a stricter one than it is.

**Test.** `SideSocketTest`. Its first form, with a port that could not be bound, was seen to fail before the fix. No real process was run out of descriptors.
