# A restore among old disks still took titles without a nonce

K25 and K130. It is what [the fix for empty disks](old_publisher_id_twice.md) left.

**How it showed.** In a test: with every server restarted on a disk from just after the backup, control took an upload without a nonce, under an id that an earlier restore may have given out.

**Cause.** An old disk looks like a short history.

**Fix.** A process that has heard control is not on an old disk. Unless most servers are such, a restored control refuses those uploads. The skip of ids is unchanged, since the larger one for both of two restores would bring their ids together again.

**Test.** `RecallTest.aRestoreAmongServersWhoseDisksMayAllBeOldTakesNoTitleWithoutANonce`, and `aRestoreAmongServersThatKeptRunningTakesTitlesWithoutANonce`.

**Cost.** After a restore with most servers restarted, publishers must be of 0.5.0 or later. Titles under ids from `Allocate` or `Load` are not covered.
