# A box that is short of processor answers late (narrowed, open)

**Found by** two audits, as the manual knew, and shown by a model tester of players and boxes.

**How it shows.** On a core shared with busy programs, with the origin down, 12 of 65 requests were silent for 7 s or more.

**Cause.** A request's time began when its thread first ran, and its margin grew only after a late step. Beyond that, a process that is not run cannot answer.

**Change.** The time runs from the request's arrival, or from the answer before it on its connection, and the wait for its thread widens the margin at once.

**Test.** `SegmentsTest.aRequestThatWaitedForItsThreadHasThatMuchLessTimeAndAWiderMargin`.

**Tried again.** At a load of 302 on 32 cores, 2 of 72 requests were silent for 7.4 and 7.5 s. The 42 before them had all ended in 6.2 to 6.6 s: the box was stopped for about a second, without warning, just as their time ran out.
So sharing what requests learn of lateness would not have helped, and was not built. With the widest margin from the start, none of 105 took over 4.7 s, at a load of 137.
That was not kept. It takes 1.9 s from every request of every healthy box, so a segment that a slow line brings in 5 or 6 s would be refused, and it only moves the limit to a stop of 2.5 s.
Reading the kernel's run-queue time could spend that margin on starved boxes alone, and was not tried.

**No complete fix is possible:** for any margin, a box that is stopped for longer answers late. The 7 s already leave ExoPlayer a second, and these answers were within it.

**Left.** The wait in the socket is still not counted, requests do not share what they learn of lateness, and the margin is at most 35%. A box that is kept off the processor for longer than that answers late.
