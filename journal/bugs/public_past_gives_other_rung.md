# A long window's past still gave another rung's segments

**Found by** a model tester of live channels, on real processes.

**How it showed.** Rungs shared paths, as `seg7.ts?r=low` and `seg7.ts?r=sound`. For a viewer who started over, 14 of 36 URIs gave another rung.

**Cause.** [The last fix](unread_past_gives_other_rung.md) gave a promised file a name of its own only if it had both a query and a made-up path. A public path stays if the source refuses the bare URL, and a file without a query may have a namesake with one.

**Fix.** Either is enough. A gateway sends no such name to a fallback, which lacks it.

**Test.** `LongPastTest.andThoseOfRungsWhoseQueriesAreNotSeenToChoose`, seen to fail first.

**Cost.** With `--public-urls` and any query, what came before the publisher has no fallback in mid-play. A private source's past has longer names.

**Two holes,** which the same tester read. A parameter after a semicolon did not count as a query. And a single file's first range after its renamed past had no offset, which RFC 8216 forbids; this fix had widened that.
Such a playlist now states every offset. `soDoThoseThatAParameterInThePathMayChoose` and `aRangeStatesItsOffsetWhereThePastOfItsFileHasAnotherName` were seen to fail first.
