# One live rung became one more rendition every ten seconds

**Found by** a model tester of sources.

**How it showed.** A server named its playlist after each session, and stated a bandwidth that it had just measured. After 70 s there were eight renditions.

**Cause.** `Variants` needed the name or the whole description to stay.

**Fix.** Playlists that nothing else matches are grouped by what they are to a player: type, name, language, codecs and size. If as many of a group have gone as have come, they are paired in the order of their bandwidths. Each playlist's segments are judged as before, so a wrong pairing costs a discontinuity.

**Test.** `LiveCdnTest.rungsWhoseNamesAndMeasurementsChangeWithEachSessionStayTheSame`, which also varies the mean bandwidth, frame rate and group.

**Cost.** A fetched rung that really is replaced by one of the same codecs and size keeps its path, so its players go on with the new one.
