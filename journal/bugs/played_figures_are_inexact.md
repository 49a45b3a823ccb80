# The figures of played bytes can be too low or too high (K50)

**Found by** models that read the code. **Open.** The figures pay nobody.

**Too low.** A report that times out is [taken as heard](played_counted_twice.md), so it is lost if its scheduler never reads it. A home cannot tell that from a pause.
Repeating it safely takes numbered reports, and schedulers that agree on which they have counted. That was not built. It would replace both tests of `PlayedTest`, which ask opposite things of one report.

**Too high.** `HomeHost` counts a segment whole when it hands it over. A player that asked for 1,000 bytes of one added all 100,000. A fix would have the gateway count what it writes,
and leave `HomeHost` only the library's fetches. That was not tried.

**Tests,** expected to fail: `PlayedTest.aReportThatItsSchedulerNeverReadIsCountedByAnother` and `PilotTest.bytesThatNoPlayerGotDoNotCountAsPlayed`.
