# A request was refused, with the cap idle, since another player asked for a lower rung

**Found by** a model tester of the core under faults.

**How it showed.** Two players in one home played one film in step, on its top and lowest rungs, beside a third on another title. With one slow box, 2 of about 40 top requests got 503.

**Cause.** The fix for [rerunged_request_dropped](rerunged_request_dropped.md) has the upper request stand aside, since its player has probably left it. It stood last on the line
right up to its deadline, and each time that it was hung up, its wait for an origin began again.

**Fix.** After 1.5 s it comes first on the line, and asks an origin if no box is free, unless the line is known to need over a second for it. It still never reserves the line,
and keeps the lowest rank at boxes and origins, so it takes nothing from other homes in a shortage.

**What is left.** On a line that is too thin for it, or with boxes and the cap full, it is still the first to be refused.

**Cost.** A request that a browser really has given up is more often fetched to its end, and may come from central.

**Test.** `AdviceTest.aRequestThatStoodAsideGetsItsTurnBackWhileAnotherTitleKeepsTheLine`, written first and seen to fail.
