# A standby leapt while its publisher waited for a cleanly restarted origin

**Found by** a tester of the origins, on real processes.

**How it showed.** Both origins were stopped cleanly under an event, and started 10 s apart. A standby on a second encoder took over after
3.3 s, with a leap, and the event lost its past.

**Cause.** Only the running publisher gave the absent origin 30 s. The channel stood still meanwhile, which the standby took for a failure.

**Fix.** A standby holds back a leap that would drop a long past for the same 30 s, while every keeper in reach has restarted cleanly and has
had no index since. If the publisher died in that restart, the takeover comes that much later.

**Left.** A plain `--live` that is started on another encoder in that time still leaps at once.

**Tests.** `HandoverTest.aStandbyGivesRestartingOriginsTheSameWait` and `LiveOriginsTest.aStandbyCanTellACleanRestartFromACrash`.
