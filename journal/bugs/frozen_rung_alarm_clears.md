# A takeover cleared the alarm for a frozen rung

**Found by** a model tester of live channels.

**Showed:** The rung was still frozen and offered, but `status` passed.

**Cause:** The index named only the rungs of which this publisher had taken something. Separate audio was never named.

**Fix:** It names adopted rungs too, and separate audio as a rung of no bandwidth. Origins time a rung that has no segment in a new edition from the first index that they see of it.

**Test:** `StandbyTest.aRungThatStoodStillIsStillWatchedAfterATakeover`, `LiveFieldTest.separateAudioIsWatchedLikeARung` and `StalledChannelsTest.aRungWithNoSegmentInThisEditionIsFrozenToo`.
