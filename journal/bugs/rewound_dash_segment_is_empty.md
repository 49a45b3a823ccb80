# Low-latency DASH segments turned into gaps after a pause

**Found by** a model tester of the gateway and parts.

**How it showed.** In a long event, segments that a page had watched got 204 a minute later.

**Cause.** The gateway remembered their names as growing, and took one that had moved into a page for abandoned.

**Fix.** A name is growing or abandoned only if it is where a published timeline breaks off, and no page has it. See [the design](../answering-listed-urls.md).

**Cost.** The MPD is parsed once more for each index.

**Test.** A story in `box/src/test/broadcasts/holding.txt`, under "A listed URL is answered". Also `LowLatencyDashTest.andKnowsOneThatWasAbandoned`.
