# A listed growing segment got 404 with a range, HEAD or HTTP/1.0

**Found by** a model tester of the gateway and parts.

**How it showed.** Those requests got 404 at once, while a plain GET got the segment. So did any request after a box's restart.

**Cause.** Only the path for chunks knew which names were growing.

**Fix.** The name that follows a timeline's last is waited for until it is whole, in a later edition too. See [the design](../answering-listed-urls.md).

**Cost.** A player that guesses that name is held for up to 7 s, unless it is ffmpeg.

**Test.** A story in `box/src/test/broadcasts/holding.txt`, under "A listed URL is answered". Also `LowLatencyDashTest.aGatewayThatHasJustStartedSendsASegmentThatAnotherListedAsItGrew`.
