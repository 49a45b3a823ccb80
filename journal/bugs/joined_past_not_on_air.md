# A spare's stub replaced a recording whose past had been joined

**Found by** a model's reading, and then shown by its test.

**How it showed.** A spare encoder stopped early in an event. The event later began a new programme, to which its past was joined. A rerun on the spare then took its few segments for another event, and replaced the recording.

**Cause.** The time on air was that of the last programme alone.

**Fix.** It is that of the first programme whose segments the recording has. Random broadcasts showed the same for a publisher that started late (seed 4408), so it also reaches back by the length of the playlists. An MPD's length is not counted.

**Test.** `KeptRecordingTest.orWhileAPastWasThatHasBeenJoinedToIt`.
