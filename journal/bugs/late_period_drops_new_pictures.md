# A period that was announced late lost its first pictures

**Found by** a model tester of the live fixes, within an hour of the fix that caused it.

**How it showed.** The sound ran two segments into a period before that was announced, and the pictures had another initialisation there. The recording lacked those two segments' pictures.

**Cause.** The first rendition to be read [kept the old period going](../late-periods.md), and one that could not go on in it was passed over until its end.

**Fix.** The old period runs on only if every representation does. Nothing is passed over.

**Cost.** Their initialisations are read once more at such a period. Otherwise the sound is listed in both periods, as in 0.7.0.

**Test.** `LiveTimelineTest.aLatePeriodBeginsAfterTheSoundThatPlayersHaveOnlyIfItsPicturesGoOnToo`.
