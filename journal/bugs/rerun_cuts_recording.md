# A rerun replaced a recording with its first part

**Found by** a model tester of live channels, on real processes.

**How it showed.** A recording had one gap. The source got that segment back, and `publish --live` ran again. If the source then failed for 25 s, or that publisher was killed, 23 of 39 segments were gone.

**Cause.** `LiveStart` began an ordinary new programme, which is listed after its first 32 MiB a track.

**Fix.** `Remake` does it, which lists only a whole that has all of the recording.

**Test.** `RerunTest.aRerunThatCouldFillAGapCostsNothingIfItFails`, seen to fail first.

**Cost.** Viewers get the mended recording only once all is sent. A rerun that fails says so, and exits with 0 if the recording is sound.

**Left.** An event that was left without an end, and can be finished only by a leap, is still listed as it is sent.
