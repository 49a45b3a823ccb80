# A stretch ran across an HLS discontinuity

**Found by** a model tester of the gateway and the library.

**How it showed.** `SaveTrack` wrote a film and its advert as one file, whose timestamps went back. ffmpeg showed 120 pictures of 160.

**Cause.** A playlist was cut only where its map changed, and every part was said to go on from the last.

**Fix.** It is cut at each discontinuity too, and no stretch goes on across one.

**Test.** `SourceBytesTest.aDiscontinuityEndsAStretchThoughTheMapStays`, seen to fail first.

**Cost.** A title that is published already keeps its stretches until it is published again, which makes a new edition.
