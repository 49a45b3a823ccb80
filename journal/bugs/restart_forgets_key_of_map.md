# A spliced window forgot the key of its map

**Found by** a model tester of clients and publishing.

**Showed:** After a restart, `KEY0, MAP, KEY2` became `MAP, KEY2`, and nobody could tune in.

**Cause:** The window kept one key for each format.

**Fix:** Each segment also keeps the keys that were in force at its map. A format that is no longer used is ended with `METHOD=NONE`.

**Test:** `LiveAdsTest.aMapKeepsItsOwnKeyAfterARestart` and `aSplicedWindowEndsTheKeysOfAFormatThatIsNoLongerUsed`. The tests were written after the fix, and then seen to fail on the code before it.
