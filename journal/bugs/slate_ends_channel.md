# A slate under the top playlist's URL ended the channel

**Fixed by an undo,** so `ladder_to_lone_playlist_freezes` was open again, until [a second fix](ladder_to_lone_playlist_stands_still.md).

**Found by** a model tester of the fixes.

**How it showed.** The encoder was away for 30 s, and the source showed a media playlist in the top playlist's place. If that had `EXT-X-ENDLIST`, the publisher ended the channel and exited. If it was live, the rungs were 404 meanwhile, and hls.js and Shaka stopped for good.

**Cause.** 03510eaa, the [fix for the reverse](lone_playlist_becomes_ladder.md), told a slate from a new encoder by whether the variants had stopped. A slate is shown just when they have.

**Fix.** That change is undone, and the publisher waits with a notice. Following only a playlist without an end was not built: a live slate would still stop every player, and it looks exactly like an encoder with one rung.

**Test.** `LiveChangesTest.aSlateInPlaceOfTheTopPlaylistIsWaitedOut`, seen to fail first in both forms.

**Cost.** A channel whose encoder restarts with one media playlist under its top playlist's name stands still until its publisher is restarted. `aTopPlaylistThatBecomesAMediaPlaylist...` is expected to fail, with its assertions as they were.
