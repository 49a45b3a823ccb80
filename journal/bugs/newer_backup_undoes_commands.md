# A newer backup brought stolen keys back

**Found by** a model tester of the servers' fixes, by reading [the fix that brought it in](newer_backup_is_ignored.md).

**How it showed.** Too old a backup was restored, keys were rotated and retired as stolen, and then the newer backup was restored. Its keys replaced those from in between, so the stolen ones were accepted again, and homes that had enrolled meanwhile were shut out.

**Cause.** The backup was merged like a late server, whose keys win if they have got as far. No epoch may begin while a server is late, but nobody knew of this backup.

**Fix.** If the backup never had the servers' present key, its keys give way. Its revocations are still added.

**Failed try.** Noting a new epoch in the restore's gap. An old log then replayed to another state than its own release had reached, which `OldLogsTest` caught.

**Test.** `RecallTest.aNewerBackupBringsNoKeyBackThatWasReplacedAsStolenAfterTheRestoreOfAnOlder`, seen to fail first.

**Cost.** Homes of an epoch that only the backup has must then enrol again. A backup that had dropped the servers' key as stolen looks the same, so that theft must be dealt with again. This has no test.

**Left.** A `revoke --undo` on either side is lost, which errs towards shutting out. A fix needs a note for each home, kept after all servers have answered, and was not tried. `norARevocationThatWasUndoneMeanwhile` is expected to fail.
The tester's script also showed a title that was unpublished in between coming back in the backup's later edition. That has no test here.
