# A remake gave segments another key or map

**Found by** a model tester of live channels, on real processes.

**How it showed.** After a leap, ffmpeg restarted with `append_list` and wrote a new key or `init.mp4` under the same name. The live playlist gave each segment its own. The remake gave all the last one, and 9 of 14 no longer decoded.

**Cause.** `Recording.isPartOf` compared only segments.

**Fix.** Each segment must keep its keys and map, and an MPD its initialisation segments. Otherwise the recording stays, with a notice.

**Failed try.** One set of all keys and maps passed where another rung still had the same bytes.

**Test.** `HandoverTest.aRecordingStaysIfTheEncoderHasWrittenOverOneOfItsKeysOrMaps`, seen to fail first. The MPD's part has none.

**Left.** Such an event does not get its start back. If the key changed before the part that the recording has, nothing shows it, and the start is published as the encoder lists it.
