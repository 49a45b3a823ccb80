# A home with a full disk never changed key

**Found by** a model tester of keys, from the code.

**How it showed.** In a test: the home fetched its new key again and again, and dropped it each time, so `--retire` would shut it out though it was online.

**Cause.** The key was used only once it had been stored, and each renewal started from the file.

**Fix.** A running home renews the key that it has in hand, uses the new one at once, and tries to store it each second until it can.

**Test.** `DirectorySyncTest.aHomeWhoseDiskIsFullUsesItsNewKeyAndStoresItLater`, seen to fail first.

**The rest,** which a model tester of the fixes read in the code. A home that restarted on its full disk had only the old key, and after `--retire` had to enrol again. One whose write hung missed later epochs.
A key that gets no new file is now written over the old one, a damaged copy first, so a crash tears at most one copy and the checksum finds it. Keys are stored on a thread of their own.
`IdentityFileTest.aNewKeyIsStoredThoughNoFileCanBeMade` and `DirectorySyncTest.aHomeWhoseDiskHangsFollowsEveryEpoch` were seen to fail first.
A model's review found that the first version could begin with the only whole copy: `theOnlyWholeCopyIsLeftAloneUntilTheOtherIsMended`, seen to fail first too.

A real box on a full tmpfs changed key, was killed after `--retire`, and played again.

**Left.** A disk that takes no write at all, being read-only or a full copy-on-write one, cannot keep a key.
