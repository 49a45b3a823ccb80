# A standby ended a channel with its own encoder's old end

**Found by** a model tester of live channels.

**Showed:** The spare encoder had been stopped cleanly. When the main one later crashed, the standby published `EXT-X-ENDLIST`, and both publishers exited.

**Cause:** A standby could not look at its encoder without taking from it, and anything taken counted as news.

**Fix:** A waiting publisher keeps a `LiveSource` that it only looks at. It ends a channel only if its encoder wrote the last segment, or ran until the channel stood still. A publisher whose encoder runs on after another's end starts the channel again.

**Test:** `StandbyTest.aSpareEncoderThatWasStoppedEarlierEndsNothing`, `aSpareEncoderThatRanToTheEndEndsAChannelWhosePublisherDied` and `aPublisherWhoseEncoderRunsOnStartsAgainAfterAnothersEnd`.

**Cost:** a standby now follows its source's manifests as a player does, where it read the top one every 10 s.
