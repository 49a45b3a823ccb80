# Six more ways in which a past was asked for only once

**Found by** model testers of events and of the core, by reading. All but the last were then shown on a fake clock, and the last on real servers in one process. None has a case on separate processes.

| Cause | Fix | Test |
|---|---|---|
| After one 404, the encoder was not asked again for a lost segment | It is asked as often as boxes are, and before the end | `KeptRecordingTest.anEncoderThatLackedALostSegmentIsAskedAgain` |
| A second leap dropped its prologue, since an index notes one | The later is awaited first, and its edition names the earlier | `theMomentsBeforeEachOfTwoLeapsAreJoined` |
| A trim could delete the pages of an edition that had yet to be joined | Earlier editions are not trimmed while a prologue is awaited | `whatOnlyAnAbsentOriginsIndexNamesIsNotTrimmedMeanwhile` |
| Only the last index was read, though 63 more are kept | A join takes the last sound one, after 30 s | `aDamagedLastIndexCostsOnlyWhatItAloneListed` |
| A rerun compared sets of checksums, and missed a gap in a repeated advertisement | With gaps, it also counts places | `aRerunFillsAGapWhoseBytesTheRecordingHasElsewhere` |
| A spool was not sent until the end if control was down at the start | It is tried every 2 s | `SecondCopiesTest.aRunThatBeginsWithoutControlDeliversItOnceThatIsBack` |

**Cost.** An encoder that has other bytes under a lost segment's name is read again, at most every five minutes in the end.

**Left.** While a whole unread past is awaited, the moments before a later leap are still dropped. They would have to be joined first, and the larger loss would wait for them.
