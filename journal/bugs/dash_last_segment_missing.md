# A missing last DASH segment went unnoticed

**Found by** a model tester of titles and origins.

**How it showed.** A package of 11.9 s without its last 3.9 s was published with exit status 0.

**Cause.** A segment was optional if it ended after its period, however much of it lay within.

**Fix.** If over half a second lies within, a missing file gets a notice, and an error page is refused. Refusing both was tried; see `ffmpeg_dash_is_refused.md`.

**Test.** `SourceBytesTest.aMissingLastDashSegmentIsNamedUnlessNextToNoneOfItIsPlayed`.

**Cost.** One more request for each representation.
