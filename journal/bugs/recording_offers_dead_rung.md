# A recording offered a rung that had died (K44)

**Found** by reading, as what [an earlier fix](dead_backup_never_ends.md) left.

**Cause.** Every playlist gets the end, so a player that chose the dead one took its last window for the whole event.

**Fix.** The last top playlist leaves out a variant that never ended, if another of its ladder went further and did.
Leaving it out while the channel runs was rejected: players read the top playlist once, so those who joined meanwhile would have no backup after it returned.

**Test.** `RerunTest.aRecordingOffersNoRungThatDiedBeforeItsEnd`, seen to fail first.
