# A source's outage left holes in an event's past

**Found by** a model tester of live sources.

**How it showed.** The source answered 503 for 30 s while a long window was being filled in. Seven segments stayed gaps.

**Cause.** `LiveHistory` gave a segment up after three tries, whatever else failed.

**Fix.** A try counts only if the source gives one of its two newest segments just then.

**Test.** `LiveCdnTest.anOutageWhileThePastIsFilledInLeavesNoHoles`.

**Cost.** One or two small requests for each failed try.

**The case** counts gaps, which an unread past no longer has. An adapted copy keeps that check, and also demands the right bytes of all the first 400 segments, each within 25 s of the one before. In one run each, it broke on 0.5.0 and held at ccaf7ef0.
