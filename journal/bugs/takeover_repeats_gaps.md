# A takeover listed gaps twice

**Found by** a model tester of live sources.

**How it showed.** The publisher died while the sound's playlist ended in gaps. From then on the sound lay 8 s later than its pictures.

**Cause.** The successor went on after the last segment with bytes. A window of gaps alone was not adopted at all.

**Fix.** The index notes the newest entry's number, track and sequence, whether or not it is a gap.

**Test.** `SuccessionTest.throughLagLoopsGapsRestartsAndTakeoversPlayersGetEachSegmentOnce`.

**Cost.** None.
