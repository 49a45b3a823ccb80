# dash.js and hls.js stay frozen after an outage through which the encoder ran

**Open.** **Found by** a model tester of clients and publishing, in the last minutes in which code could change. The causes are that tester's, and no fix was tried: either needs trials in browsers.

**How it showed.** The only origin was down for 45 s, or the publisher paused, which is longer than the encoder's window.

- Some dash.js 5.2.1 players sought to the new window and stayed there until reloaded. The period goes on with no segment in common, and [the fix for outages](long_outage_freezes_dashjs.md) handles only a hole between periods. Opening a new period at such a hole may do.
- hls.js 1.7.5 never played again, on a ladder with separate sound and no dates. The playlists have no segment in common with the last, and it then misplaces the sound. 0.3.0 did the same, and a ladder with `EXT-X-PROGRAM-DATE-TIME` went on. Keeping the old segments listed for a few reloads may do.

**Tests.** `ShownMpdTest.aHoleThatAnOutageLeavesLiesBetweenPeriods` and `LiveAdsTest.anUndatedPlaylistKeepsASegmentInCommonThroughAnOutage` are expected to fail. They show those manifests, and run no player.
