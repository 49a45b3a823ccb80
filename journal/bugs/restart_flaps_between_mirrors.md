# One restart behind two mirrors replayed the old window several times

**Found by** a model tester of live sources.

**How it showed.** An encoder restarted while one mirror was 4 s behind. Players got some 40 s of repeated video.

**Cause.** A restart made the publisher forget the old run, so that run's playlist was yet another restart.

**Fix.** [`LivePast`](takeover_replays_window.md) outlasts a run. The seeded test then showed that a mirror may list one segment of the old run that was never taken; that listing is an old copy too, and the segment is left out.

**Test.** `SuccessionTest.throughLagLoopsGapsRestartsAndTakeoversPlayersGetEachSegmentOnce`.

**Cost.** None beyond that entry's.

## Details, as of 0.6.0

Behind mirrors that lag: Each segment once. An older playlist counts as a restart only if nothing newer comes for four segments, and a restart waits one segment's time for the old run's end. Such a source's playlists are read ten times a segment.
