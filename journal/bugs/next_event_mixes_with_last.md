# The next event in a folder got the last one's sound and lower rungs

**Found by** a model tester of encoders. It came with [the fix for reruns](rerun_replaces_recording.md).

**How it showed.** The publisher was started before ffmpeg, on last night's files. In five channels of five, one rung had only the new event, and the sound had all of the old one first.

**Cause.** The new programme began the moment that ffmpeg had rewritten its first playlist.

**Fix.** A publisher now looks at all playlists and manifests before it takes from any. One that it finds finished while another runs is left alone, until it is written again or the whole source has ended. A playlist of type `VOD` is taken as before.

**Test.** `RerunTest.theNextEventGetsNothingFromManifestsThatItsEncoderHasYetToWriteOver`, also with an MPD.

**Cost.** A rung that really ended before its publisher began delays the start by 20 s, like any rung that lags, and is offered only in the recording.
