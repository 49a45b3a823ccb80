# crowd_stops_enrolment

**Found by** a model tester of overload.

**How it showed.** Control, on one core, enrolled 120 homes a second in calm, and 11 a second once 7,800 had come at once. Commands failed meanwhile.

**Cause.** The JDK's server did handshakes in the order of arrival, on virtual threads. That queue outlasted a home's 5 s, so nearly all the work was for callers who had left. The admin port shared those threads.

**Fix.** [`Handshakes`](../doors.md) does the dear step for the newest caller first, on threads of its own for each port, and spends nothing on one who has left. A change of keys uses the same port.

**Cost.** In a crowd an unlucky caller waits until it gives up, and then backs off, while later ones are served.

**Test.** `HandshakesTest.aCrowdIsServedNewestFirstAndNothingIsSpentOnThoseWhoLeft`.
