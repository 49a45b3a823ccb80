# Any pause of a viewer excused a request that never ended

**Found by** a model's reading of the tests; see [weak tests](../weak-tests.md), 14.

**How it showed.** A record in which a viewer paused for 1 ms, and its request never ended, kept the promise of deadlines.

**Cause.** `faults` did not tell a pause from a death.

**Fix.** It has a column `effect`. A frozen viewer must end its requests within 0.1 s of running again, unless it dies or is frozen again
first. A record without the column is judged as before.

**Test.** `CheckerTest.brokenRecords`: "dropped though the viewer ran again" and "late long after the viewer ran again".
