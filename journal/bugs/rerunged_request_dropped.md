# An open request was moved to another rung, or ended by another request

Also second_browser_dropped and second_rung_refuses_first.

**Found by** model testers of the core and of players, and by the one that checked a record of requests against the promises.

**How it showed.** In a shortage, two browsers played one film at different places. The one further on got a closed connection, since the gateway saw that the core had answered
with another track. The library would have returned that track. And on an idle cluster, a segment that was asked for on two rungs had its upper request refused at once, as `NO_CAPACITY`.

**Cause.** Requests and reading ahead share a stream's list of wants, and only the stream knew, for its latest request, whether a lower rung would do.
`Descent.prepare` put every want past the latest position on the planned rung. `Stream.request` took a lower request as the upper one's cancellation, and made up a reason.

**Fix.** A `Want` keeps the rung that was asked for and `mayDowngrade`, and cannot be taken outside them. `Descent` leaves requests alone.
An upper request that a lower one seems to replace goes on, but stands aside: it comes last on the line, never reserves it, bids as reading ahead does, and tells the steering nothing.
So only its bytes or its own deadline end it.

Elsewhere:

- A request that takes any rung lost its insurance when another player named a rung.
- A deadline that ended while a source that nobody had refused was still answering said `NO_CAPACITY`. It now says `TOO_SLOW`.
- A resting stream left an unfinished spare among the home's fetches for good, and `Want.upgrade` could do the same.

**Not chosen.** A way to cancel a request would be exact, but the gateway lets a fetch outlast its player's request on purpose, so it cannot tell either.

**Cost.** A request that a browser really has given up may now be fetched to its end, with what the line and the boxes have to spare.

**Tests.** `DescentTest.anotherPlayerFurtherBackDoesNotMoveItsOpenRequestToAnotherRung` and `AdviceTest.oneSegmentThatIsAskedForOnTwoRungsIsPlayedOnBoth`, with their neighbours.
`aRequestThatThePlayerHasLeftForALowerRungEndsAtOnce` asserted the fault itself. It became `...StandsAsideAtOnce`, which checks what the old one was for: the player's later requests are all played, and the old one claims no rank.
