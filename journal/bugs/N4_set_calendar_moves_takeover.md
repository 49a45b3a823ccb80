# N4: a lone origin's calendar decided a takeover's seam, though it had been set

**Found by** a model's reading.

**How it would show.** The only keeper's calendar is set by 30 s between the last index and a takeover on another encoder. The recording skips or repeats 30 s. The same goes if every keeper's is set together.

**Cause.** An index's age is the median of its keepers' calendars, and one has no other to outvote it.

**Fix.** An origin also tells the time that it would have had nobody set it since its start. That is a second clock for each keeper, and the publishers' calendars are the third.

**Cost.** One more number in an origin's standing and in an index's note, which 0.7.0 ignores.

**Tests.** `SecondCopiesTest.aPublisherKnowsEachKeepersTime...` now requires both clocks, and `LostPastTest.norDoesALoneOriginsThatIsSetMeanwhile` shows the vote. No real calendar was set.
