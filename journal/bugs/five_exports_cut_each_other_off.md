# five_exports_cut_each_other_off

**Found by** a model tester of the ledger.

**How it showed.** One export of a million accounts took 7 s. With five at once none finished, until one gave up after 33 s and called the healthy ledger unavailable.

**Cause.** A fifth download cut off the oldest, which started again at once and cut off the next.

**Fix.** A fifth is told to wait, and that wait does not count against `--wait-s`. Only a download that has read nothing for 20 s gives way.

**Cost.** Four abandoned downloads now hold up the next for 20 s.

**Test.** `SharedAccountsTest.abandonedDownloadsAreCutOffAndNeverEndAsIfCompleteWhileAnotherWaitsForThoseThatRead`, which replaces one that asserted the cut of the oldest.
