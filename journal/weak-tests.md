# Weak tests

A model's reading of the history at 32fec20 listed tests and checks that were loosened, blind or fragile. The numbers are that list's.
No limit, timing, workload or seed was changed for any entry here.

| | Entry | Outcome |
|---|---|---|
| 12 | `credit_is_earned` is blind in some runs | **Open.** Confirmed by reading. A tighter bound needs each home's own count of what it read ahead, and runs of the audit on a quiet machine. |
| 13 | Lost honest credit passes `check` | Confirmed, and fixed for `check`, drills and the random trials: see [its entry](bugs/check_passes_lost_credit.md). **Open:** the audit still judges the paid share only of leases that were cut off. |
| 14 | Any pause excuses a request that never ends | Confirmed and fixed: see [its entry](bugs/pause_excuses_hang.md). |
| 15 | A server's crash does not fail a drill | Confirmed and fixed: see [its entry](bugs/drill_passes_crashes.md). |
| 20 | Not run, or skipped in silence | Confirmed. `./hearthcast test` now prints each skip with its reason, and the audit says when it leaves out `upgrade`. `promtool` is found on the `PATH`. `OriginStoreTest` checks rotten bytes even without extended attributes. **Open:** the audit, `two-sites`, `shortage`, `worlds` and most of `homes` still do not fit in CI, as the contributing page now says, and `tools/shortage` still excuses some players' stalls. |
| 21 | `DrillTest` on a busy machine | Confirmed: at a load of 90 to 170 on 32 cores its first drill refused or downgraded 64%, with timers 475 ms late and all five promises kept. The other two passed. That drill starts a thread of homes for every core, yet ran beside three other JVMs of clusters; it now runs alone. It still needs a machine with no other work, and the claim that it fits two cores is gone from the manual, untested. |
| 22 | Real deadlines with no failure allowed | Not reproduced: `OperationsTest`, `BoxFaultTest`, `BehindRoutersTest` and `PilotTest` each passed once at a load of 80 to 140 on 32 cores. They are unchanged, but no longer share the machine with a drill. |
| 23 | Timed, but not tagged | Confirmed by reading; all but `DemoTest`, which was not run, passed once at a load of 40 to 90. They are tagged `real-time` now, by method where only some are timed. |
| 24 | `LostDiskTest` sleeps and asserts | Confirmed with a planted fault: without the floor on votes and with slow elections, "no leader" still held after the sleep. The test now also asks for the vote itself, and fails there under that fault. Waiting for replies on the wires was tried first, and was as blind, since handshakes and inquiries count too. A busy run also showed a race in the test's own walk over a log that was being purged; it lists the folder now. |
| 25 | No default timeout | Confirmed. Every test gets 15 minutes, with a dump of threads, and each JVM of tests 75. The named loops can be interrupted now, or run on a thread of their own. `RandomTrialTest` gets an hour, since on two cores it may need more than the default. |
