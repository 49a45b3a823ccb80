# A paused standby put an unpublished channel back on air

**Found by** a model tester of earlier suspicions.

**How it showed.** A standby that slept through `unpublish` took over the name's next channel at its first hiccup.

**Cause.** It learned of an `unpublish` only by seeing the name absent.

**Fix.** A publisher follows its name to another programme only while its own edition is still listed as replaced, with only live ones after it. `unpublish` drops those, so no count of withdrawals is needed.

**Test.** `ChannelTest.aPausedStandbyWaitsForTheNamesNextChannelUnlessItsOwnWasUnpublished`.

**Cost.** A standby that misses a new programme for over three hours exits too.
