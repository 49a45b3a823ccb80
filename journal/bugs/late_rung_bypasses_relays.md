# Viewers of a rung that was published late went to the origin

**Found by** a model tester of relays.

**How it showed.** With the top rung 3 s behind the lowest, 12 of 73 requests got 503, and only 44 came from boxes.

**Cause.** Roots were told of each number once, for its first rung, and then rested ever longer on the late one. Viewers counted a segment's age from that first rung, so they gave relays no time.

**Fix.** A shard also announces each rung that comes more than 50 ms after the last, and that ends the root's rest. A viewer waits for a segment within a second of when its relays should get it, going by the last on the same rung.

**A first fix that failed.** That alone passed on the stage, but on real processes boxes then carried none of 72 segments. A real origin leaves it to its store to say that a segment is missing, and had by then counted each early bid as a copy sent. After three, the root ranked below viewers. Such a bid is now taken back. It still counts against the holder's allowance, or a dishonest home could cut others off for free.

**Cost.** A root may get a datagram for each rung, where it got one for each number.

**Test.** `RelaysTest.relaysCarryARungThatIsPublishedSecondsAfterTheLowest` and `aRootKeepsItsRankAtTheOriginAfterAskingTooEarly`.
