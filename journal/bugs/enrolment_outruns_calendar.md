# A second restore gave homes' ids out again, if enrolment had outrun the calendar

**Found by** a model's reading of its own fix: a restore starts ids at 1,024 for each second since 2025, and nothing held enrolment to that rate. It was not shown on real processes.

**Fix.** A replica keeps new ids to itself until the calendar has passed them, but never longer than its third of that rate takes. So a wrong calendar slows enrolment, and cannot stop it.
Ids can still lead by one batch at each replica, which is 6 s with all 2,048 connections waiting. Stopping, restoring and starting three replicas takes about as long.

| Not chosen | Why |
|---|---|
| Refusing ids that are ahead | A clock that is set back would stop enrolment |
| Waiting at the leader | Followers would time out and ask again, and each try uses more ids |
| Telling servers the highest id | A restore that hears none of them would still repeat ids |

**Cost.** Just after a restore, 1,024 homes a second can enrol. The allowance then grows by that much each second. A cluster that was never restored is far behind the calendar, and never waits.

**Tests.** `ControlStateTest.soItDoesThoughAMillionHomesAppliedInTheMinuteBetween` failed with the wait set to nothing. It replaces an expected failure that assumed a million had been let in. It does not cover the one line in `IdQueue` that sleeps.
