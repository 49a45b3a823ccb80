# After a box's restart, an automatic stream's listed parts got 404

**Found by** a model tester of the gateway and parts.

**How it showed.** The next part of the segment that a page was in got 404. So did any second part that was asked for without its first.

**Cause.** A part without an initialisation was sent only after this process had sent one with it.

**Fix.** It is sent at once if its segment began after the process did. Otherwise its rung is unknown, and it gets 503. See [the design](../answering-listed-urls.md).

**Cost.** None.

**Test.** `LowLatencyHlsTest.itsSecondPartNeedsNoFirstIfTheSegmentBeganAfterTheGateway`. `anAutomaticStreamKeepsToTheRungThatASegmentBeganOn` expected the 404, and now expects 503.
