# A period's length was the difference of two calendars

Found by a model tester of credit.

**How it showed.** With the ledger an hour ahead, 4 of an honest 12.8 MB were held. With the command's host ahead, 41 s paid for 3,640.

**Cause.** The start was the leader's time, and the end the command's.

**Fix.** Each close records two readings: the median of the first group's replicas, and the command's. Each calendar gives a length. If they differ by over a
minute and 200 ppm, one has jumped; `close` refuses, and takes `--length-s`. The first period has only `init`'s reading, and takes the shorter length.
Refusing whenever the calendars differ was not taken: no promise may need clocks to agree.

**Cost.** Log entries and snapshots have version 6.

**Left.** A period that 0.5.0 began, or whose start came from a period's file, is measured by the ledger's calendar alone.

**Test.** `PeriodLengthTest`.
