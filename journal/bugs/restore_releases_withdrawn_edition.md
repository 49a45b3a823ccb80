# A restore released an edition that had been withdrawn

**Cause.** A restore undoes `publish` and `unpublish`, so it lists a held edition again, with its key and its old time. If that time had passed, control gave the key out before anyone could repeat the command.

**Fix.** A held edition that the servers know to be replaced or unpublished comes back with no time.

**Open.** If control resumes without any server that knows, the backup's time stands.

**Test.** `RecallTest.aRestoreCancelsTheReleaseOfAnEditionThatHasBeenWithdrawnSince`.
