# A lost report of played bytes was never counted (K50)

**Found by** models that read the code.

**Cause.** Reports had no number, so one that timed out was [taken as heard](played_counted_twice.md).

**Fix.** Reports are numbered, and a scheduler remembers each home's last number. A home repeats an unanswered report to that scheduler alone, after each poll and off the polling thread.
A repeat says how old it is, and a scheduler that has started since does not count it.

**Tried, and undone.** At first, a closed port sent the bytes on to another scheduler, and a restarted one counted the repeat. A model tester of the fix read that both count twice if only the answer was lost,
and that the JDK's client says the same of a missing route as of a closed port. Savings are better understated.

**What no home can know** is whether a scheduler that died, or stays silent for 30 minutes, had counted the report. It is then taken as heard. The figures pay nobody.

**Cost.** A scheduler keeps 16 bytes and a hash table's slack for each home that has played in the last hour, twice over at most.

**Tests.** `PlayedTest`. Its expected failure asked the opposite of its other test, of one and the same paused scheduler. It now kills that scheduler, and is still expected to fail. `aReportCountsOnceWhetherItOrItsAnswerWasLost` shows the fix.

**Planted faults.** That test failed with a late report taken as heard, and with a repeat counted again. `aRestartedScheduler...` failed without the check of the age, and `reportsWithoutANumberAllCount` with 0 taken for a number.
Nothing asserted the repeat after a poll; `aLostReportIsRepeatedThough...` now does, and fails without it. That `HomeDirectory` calls for it is still untested.
A plant of the undone try, which passed the bytes on after a `ConnectException`, failed no test. It may never have been reached.

**Later: a range.** "Taken as heard" made `status` state a figure that might be short. A home now tells the next scheduler those bytes once, as unconfirmed, and a restarted scheduler does the same with a repeat that it cannot judge.
The truth lies between the count and the count plus those. The range does not close when a paused scheduler reads the report after all: taking doubt back needs a second counter, and a restart between the two would make the upper end too low.
The new counts are fields of their own, since a 0.6.0 home would fail on a tally with a new kind of count. The expected failure asked for the bytes to be counted; its successor asks for them as unconfirmed.
