# After a cut line, a player that cannot read ahead stayed low for over half a minute

**Found by** `AdviceTest`, whose one draw had been lucky. It cuts a home off for 8 s. Of forty starts, four were still low 32 s after the line's return, when the test ends.

**Cause.** The ceiling remembers where it stood if it fell only for segments that no box had, and returns there once boxes have them. A segment that was complete counted as one that boxes had.
In those four, the first lowest rung after the cut came late, and wholly from the origin. So the ceiling forgot, and had to climb by its rests of about 24 s.

**Fix.** A complete segment counts against the boxes only if one sent some of it, or was full. Our first guess was a transfer that crawled at the origin, and changed nothing.

| The first request that is back on top; the line returns at 8 | 11 | 12 | 13 | 14 | Later than 15 |
|---|--:|--:|--:|--:|--:|
| Before | 10 | 21 | 4 | 1 | 4 |
| After | 10 | 25 | 4 | 1 | 0 |

**Still open.** Five of forty miss the test's first mark, of request 12. The cut is taken for a jam. Its hold is random, and ends only some seconds after the first ask that is answered.

**Test.** `AdviceTest.aPlayerThatCannotReadAheadIsSoonBackOnTopOnceItsBoxesAre` needs all forty by request 15, and 30 by request 12. If 35 is the mean, chance gives under 30 once in a hundred changes of the draws.
The strict form is `andAlwaysWithinSixteenSeconds`, which is expected to fail.
