# A box that is short of processor answers late (narrowed, open)

**Found by** two audits, as the manual knew, and shown by a model tester of players and boxes.

**How it shows.** On a core shared with busy programs, with the origin down, 12 of 65 requests were silent for 7 s or more.

**Cause.** A request's time began when its thread first ran, and its margin grew only after a late step. Beyond that, a process that is not run cannot answer.

**Change.** The time runs from the request's arrival, or from the answer before it on its connection, and the wait for its thread widens the margin at once.

**Test.** `SegmentsTest.aRequestThatWaitedForItsThreadHasThatMuchLessTimeAndAWiderMargin`.

**Left.** The wait in the socket is still not counted, requests do not share what they learn of lateness, and the margin is at most 35%. A box that is kept off the processor for longer than that answers late.
