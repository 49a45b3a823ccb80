# A channel that had long stood still refused the parts that it listed

**Found by** a model tester of the gateway's fixes.

**How it showed.** 50 s after a low-latency publisher died, a page in another home asked for the listed parts of the last segments, and got 503 after 7 s.

**Cause.** The gateway took a part for recent if it was among the last 20, however old those were. Origins forget a part after 40 s, and the request for it used up the player's time, so it was never cut from its segment. Putting a whole segment together from parts went by the same rule.

**Fix.** A part is recent only if it is also at most 30 s old, by its index's age and its place before that. Older ones are cut from their segments at once, and older segments are fetched whole. Giving up on slow parts sooner would have had homes fetch whole segments in a shortage.

**Cost.** Late in an outage, a home fetches a segment for a part that a relay may still have. The age is a lower bound, so a home that is not told it still asks for the parts.

**Test.** `LowLatencyHlsTest.soAreTheLastOnesOfAChannelThatHasLongStoodStill`, and `tools/known-issues/fixed/still_channel_refuses_parts.py`.
