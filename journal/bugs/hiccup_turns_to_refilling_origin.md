# While one origin refills, a short stall of the other is answered with UNAVAILABLE

**Found by** a model tester of the fixes to the home. **Open:** no fix has been tried.

**Kind:** wrong answer; it takes two faults. **The changes did not bring it in:** homes on the library of 32fec20, against the same new servers, were refused as often.

**Promise:** V7: `UNAVAILABLE` means that "the origins lack the segment or cannot read it". O17: an origin that is far behind takes no requests.

**Trigger:** one of two origins is emptied and refills over a slow link. The other, which has everything, is paused for 2.5 s. Twelve library homes play from central with deadlines of 4 s.

**Seen:** 12 and 7 requests refused as `UNAVAILABLE` in 2 of 2 runs; in the second after 0.3 to 1.1 s of their 4 s, while others sat the pause out and played. None from 1 s after the pause (judged in the first run). The control held: 0 of 132.

**Cause** (read, not traced): an origin that is not lending answers tickets with "missing" (`Origin.open`; the new "busy" is only for a lone origin). The home turns to it when the whole origin falls silent. `Download.onMissing` then counts three answers from that one origin as the word of three, and `Stream.settle` ends the request at once.

**A fix might:** have an origin that is not lending always say "busy", or count misses by origin.

**Test.** `tools/known-issues/cases/hiccup_turns_to_refilling_origin.py`, which is expected to fail.
