# An automatic stream's parts brought a paged event's first map

**Found by** a model tester of the gateway and parts.

**How it showed.** An hour after an event changed its map, every first part brought the old one, and hls.js failed to decode.

**Cause.** Parts had a look-up of their own, which read only the index's head.

**Fix.** Parts and segments use `Lookup`, which reads pages. See [the design](../answering-listed-urls.md).

**Cost.** A first part walks its playlist's pages, as a whole segment did already.

**Test.** A story in `box/src/test/broadcasts/holding.txt`, under "A listed URL is answered".
