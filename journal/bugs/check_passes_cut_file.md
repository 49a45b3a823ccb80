# `check` passed a record whose file ended in mid-row

**Found by** a model tester of the operator's tools.

**How it showed.** An egress file was cut inside a row's last number, and the rows that broke the cap went with its end. `check` said "cap kept".

**Cause.** A last line need not end in a line feed, so a cut was seen only if the stump failed to parse.

**Fix.** Hearthcast ends every row. So in a record with a `run-*.json`, a last line without a line feed is a cut, in every kind of file.
Another program's record may still leave it off. A cut exactly between two rows is still seen only by the totals: that would take counts of
rows from each writer, which one that is killed cannot give.

**Test.** `CheckerTest.aLastLineWithoutItsEndIsACutOnlyInHearthcastsOwnRecord`.
