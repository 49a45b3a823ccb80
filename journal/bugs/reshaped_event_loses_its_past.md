# An event lost its past when its lone playlist became a ladder, or the reverse

**Found by** a model's reading of [one seam](../one-seam.md), and then shown by its test.

**How it showed.** The encoder restarted in the other shape, under the same name. The recording had only what came afterwards, whether the publisher had run on, was started again, or stood by. Each exited with 0.

**Cause.** A past belongs to a playlist's path. After the change no path with a past was both followed and named.

**Fix.** Players have to load such a channel again anyway. So a publisher that finds the other shape than its last index has, with a long past, begins a new programme and [awaits the old edition](../prologue.md). The join gives a lone playlist's past to every variant, and the best variant's to a lone playlist.

**Not chosen.** Moving the past to another path inside the running stream: its notes, sealed pages and track all go by the path. Feeding the old shape from the new one would drop the ladder, or state codecs and sound that are gone.

**Cost.** It needs control, as any new programme does. Watchers of an event that shows a slate for over a minute now have to reload, where they waited for the variants; the slate is in the recording.
A ladder with separate sound leaves a lone playlist only its pictures, since one playlist cannot name both.

**Test.** `KeptRecordingTest.anEventKeepsItsPastAsALonePlaylistBecomesALadderOrTheReverse`, for each kind of publisher.
