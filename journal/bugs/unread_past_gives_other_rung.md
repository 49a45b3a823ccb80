# A long window's unread segments gave another rung's

**Found by** a model tester of fixes to publishing.

**How it showed.** In a ladder of `seg.ts?r=1&n=5`, the video's URIs gave the sound's segments.

**Cause.** [The first fix](unread_past_gives_other_segment.md) looked for namesakes within one playlist, and named them by number alone.

**Fix.** The name has the track too, and every promised file whose query may choose it gets one.

**Test.** `LongPastTest.soDoThoseOfRungsThatOnlyAQueryTellsApart`, seen to fail first.

**Cost.** Longer names in the past of a private source with signed URLs.
