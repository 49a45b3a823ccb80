# init_twice_at_once

**Found by** a model tester of the operator's tools, as a suspicion.

**How it showed.** In a test, a second `init` ran to its end while the first was still at work.

**Cause.** Both use one draft folder, and each began by emptying it, so the keys of the two could be mixed.

**Fix.** The draft folder is locked until it has been moved in.

**Test.** `ClusterDirTest.aSecondInitIsRefusedWhileTheFirstIsAtWork`, seen to fail first. The tester's script held on the fix.

**init_fails_on_shared_folder.** A model tester of the fixes found that this fix made `init` fail on a FUSE mount, which like NFS keeps a deleted file while it is open, so the draft could not be removed under its lock.
It is now removed afterwards, and a failure to do so only warns. No unit test can mount such a folder.
`ClusterDirTest.aDraftThatCannotBeDeletedDoesNotFailInit` leaves a path in the draft that is too long to delete, and was seen to fail with the warning made an error. It does not check that the lock goes first.
