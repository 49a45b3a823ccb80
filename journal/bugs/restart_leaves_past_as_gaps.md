# A publisher's restart left an event's past as gaps (K5)

**Found by** a model tester of earlier suspicions.

**How it showed.** 193 of 211 segments stayed gaps, though the source had them all.

**Cause.** What was owed was only in `LiveHistory`'s memory.

**Fix.** The playlist itself now says it: [an entry with neither content nor a gap's tag](gap_becomes_a_segment.md). A successor on the same encoder reads those, under the names that players were given. On another encoder they become gaps.
A standby keeps the edition, where its predecessor may have stored segments or fillers that no index lists. So it first asks the origins which keys are used, and puts such a segment on the asset track.

**Tests.** `LongPastTest`: `aSuccessorReadsWhatWasStillOwed`, `aStandbyLeavesAloneTheKeysThatWereUsedAndNeverListed`, and as a guard `whatAnotherEncoderCannotGiveBecomesGaps`.

**Cost.** One more call at such a takeover. What a publisher of 0.5.0 listed as gaps stays so.

**The case** counts gaps, which an unread past no longer has. An adapted copy keeps that check, and also demands the right bytes of all the first 200 segments, each within 45 s of the one before. In one run each, it broke on 0.5.0 and held at ccaf7ef0.
