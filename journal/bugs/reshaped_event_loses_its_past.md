# An event lost its past when its lone playlist became a ladder, or the reverse

**Found by** a model's reading of [one seam](../one-seam.md), and then shown by its test.

**How it showed.** The encoder restarted in the other shape, under the same name. The recording had only what came afterwards, whether the publisher had run on, was started again, or stood by. Each exited with 0.

**Cause.** A past belongs to a playlist's path. After the change no path with a past was both followed and named.

**Fix.** Players have to load such a channel again anyway. So a publisher that finds the other shape than its last index has, with a long past, begins a new programme and [awaits the old edition](../prologue.md). The join gives a lone playlist's past to every variant, and the best variant's to a lone playlist.

**Not chosen.** Moving the past to another path inside the running stream: its notes, sealed pages and track all go by the path. Feeding the old shape from the new one would drop the ladder, or state codecs and sound that are gone.

**Cost.** It needs control, as any new programme does. Watchers of an event that shows a slate for over a minute now have to reload, where they waited for the variants; the slate is in the recording.
A ladder with separate sound leaves a lone playlist only its pictures, since one playlist cannot name both.

**Test.** `KeptRecordingTest.anEventKeepsItsPastAsALonePlaylistBecomesALadderOrTheReverse`, for each kind of publisher.

## What a model tester of this fix found

It showed five more on real processes, all of which 0.7.0 has too. `ReshapedEventTest` has one test for each.

- **Fixed:** the joined past slid out again if the new shape's window slides. The join took the playlist's type from the later programme, and now keeps `EVENT`. That goes for any past that is joined.
- **Open:** an event that does not say `EVENT` loses a past of under a minute. `isReshaped` and the join should go by the run's note that it has never slid.
- **Fixed, two:** a lone playlist was taken for a slate for 60 s. So a ladder that ended and returned as one was ended, and a shorter lone run was never published. One that is seen to grow now takes over if the variants have ended, or once it ends itself.
  The cost is that a slate which runs on after an event's end keeps the channel on air, and one that grows and then ends also ends the channel. A short lone run after which the ladder returns is still a slate.
- **Open:** separate sound is left out. The recording could stay a ladder of one variant, whose later part has its own sound.
