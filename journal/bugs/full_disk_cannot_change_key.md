# A home with a full disk never changed key

**Found by** a model tester of keys, from the code.

**How it showed.** In a test: the home fetched its new key again and again, and dropped it each time, so `--retire` would shut it out though it was online.

**Cause.** The key was used only once it had been stored, and each renewal started from the file.

**Fix.** A running home renews the key that it has in hand, uses the new one at once, and tries to store it each second until it can.

**Cost.** None. A home that restarts after `--retire`, before its disk has taken the key, must still enrol again.

**Test.** `DirectorySyncTest.aHomeWhoseDiskIsFullUsesItsNewKeyAndStoresItLater`, seen to fail first.
