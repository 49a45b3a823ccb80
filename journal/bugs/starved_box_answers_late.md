# A box that is short of processor answers late (narrowed, open)

**Found by** two audits, as the manual knew, and shown by a model tester of players and boxes.

**How it shows.** On a core shared with busy programs, with the origin down, 12 of 65 requests were silent for 7 s or more.

**Cause.** A request's time began when its thread first ran, and its margin grew only after a late step. Beyond that, a process that is not run cannot answer.

**Change.** The time runs from the request's arrival, or from the answer before it on its connection, and the wait for its thread widens the margin at once.

**Test.** `SegmentsTest.aRequestThatWaitedForItsThreadHasThatMuchLessTimeAndAWiderMargin`.

**Tried again.** At a load of 302 on 32 cores, 2 of 72 requests were silent for 7.4 and 7.5 s. The 42 before them had all ended in 6.2 to 6.6 s: the box was stopped for about a second, without warning, just as their time ran out.
So sharing what requests learn of lateness would not have helped, and was not built. With the widest margin from the start, none of 105 took over 4.7 s, at a load of 137.
That was not kept. It takes 1.9 s from every request of every healthy box, so a segment that a slow line brings in 5 or 6 s would be refused, and it only moves the limit to a stop of 2.5 s.
Reading the kernel's run-queue time could spend that margin on starved boxes alone, and came next.

**The run queue, built.** Linux counts each thread's wait for a processor. The longest wait of any one thread in a second was 500 to 950 ms in the starved box, and 30 to 160 ms in one left alone on a machine at a load of 140, with one reading of 580.
So it is taken as lateness, which leaves the usual margin alone up to 220 ms. The ratio of waiting to running was the first guess, and is worse: 19 for the starved box, but up to 5 for the other, whose threads run for microseconds.
It is read at most once a second, and only by a request that has already waited, so an idle box pays nothing. Only the `box` command follows it: in a shared JVM the longest wait is somebody else's.

Requests that were silent for 7 s or more, of eight players in 60 s. The two builds ran alternately, beside two busy programs on the box's core:

| The box | Before | After |
|---|---|---|
| At nice 15, with the origin paused | 42 of 64; 39 of 65 | 4 of 81; 0 of 86 |
| At nice 19, with the origin dead, at a load of 40 to 50 | 40 of 66 | 8 of 79 |
| The same at a load of 180 | 32 of 67 | **46 of 56** |

At nice 19 the box gets 20 ms of each second, which is less than the requests take, and no margin helps. At nice 10 with the origin dead, the old build held at a load of 71, since refusals came within 6 s.
The unit's `CPUWeight=1000` gives a box ten times another service's share, and so keeps it out of this state unless the competition is in its own group or in a user's session. It has not run under systemd.

**No complete fix is possible:** for any margin, a box that is stopped for longer answers late. The 7 s already leave ExoPlayer a second.

**Left.** The wait in the socket is still not counted, and the margin is at most 35%. A box that is kept off the processor for longer than that answers late.
