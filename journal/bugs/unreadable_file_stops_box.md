# A box misjudged its small files

Covers unreadable_file_stops_box and lost_usage_resets_limit.

**Found by** a model tester of players and boxes.

**How it showed.** One bad block under `uptime`, `cache/shelves` or `receipts` ended every start. A lost `usage` gave a limited box a fresh month.

**Cause.** Four readers each had their own idea of a missing, damaged or unreadable file.

**Fix.** `SmallFile` reads them all. It salvages an unreadable file block by block, so the formats' own checksums keep whatever is sound, and it keeps the original as `NAME.unreadable`. Such a file never passes for a missing one. A missing `usage` counts as lost if `uptime` or `receipts` is there; every release wrote `usage` no later than those. Elsewhere: a cache's folder that cannot be listed is passed over, and an unreadable copy of the identity is rewritten, where it used to fail every change of key.

**Tests.** `RolesTest.aBoxStartsAndPlaysThoughOneOfItsFilesFails`, `SmallFileTest`, `AllowanceTest.aCountThatIsLostStopsUploadsUntilTheMonthTurns` and `IdentityFileTest.aCopyThatCannotBeReadDoesNotKeepANewKeyOut`. The folder that cannot be listed has no test, since root can list any.

**Cost.** Deleting `usage` no longer restarts a month's count. Receipts in a block that cannot be read earn nothing.
