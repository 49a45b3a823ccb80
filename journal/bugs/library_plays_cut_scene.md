# `PlayingOrder` played one segment past each period's end

**Found by** a model tester of clients and publishing.

**How it showed.** An MPD with `SegmentTemplate@duration` played segments 1 to 5 and 16 to 20 of a film. `SaveTrack` saved 6 and 21 too, and so 2 s of a scene that was cut.

**Cause.** The segment after a period's end is published, since players may ask for it, and it went on the rendition's track.

**Fix.** It goes on the asset track. A last file of sound that is under half the size of the first stays: ffmpeg often writes one, and moving it would give most of its packages a new edition.

**Test.** `SourceBytesTest.aSegmentPastItsPeriodsEndIsServedButNotPlayed`, seen to fail first.

**Cost.** A title that has such a segment gets one new edition when it is next published, and is right only from then on.
