# Parts shorter than their target left a home ever further behind

**Found by** a model tester who tried other projects' bug reports.

**How it showed.** With parts of 0.2 s under a target of 0.234 s, the delay grew by 0.34 s a segment.

**Cause.** A home that pulls parts from an origin expected each one target after it had got the last, and so waited for parts that existed.

**Fix.** A part that is there at the first try may be old. `Edge.onPulled` then expects the next sooner: by an eighth of the target, doubling to all of it, until one is asked for too soon. A fixed 85% would not catch up on shorter parts, and would poll the origin for those of full length.

**Cost.** On the stage, with parts of 85%, an origin gets 1.4 requests a part in place of 1.04. About 4% of parts come after the next is made, in place of about half. The first version gained nothing, since `PartFetch` had moved the edge at the first chunk, before it was asked.

**Test.** `PartsTest.soItDoesIfTheyAreShorterThanTheirTarget`.
