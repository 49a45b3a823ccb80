# A single-file channel's listed parts got 404

**Found by** a model tester of the gateway and parts.

**How it showed.** Parts more than 20 behind the edge got 404, with no fault.

**Cause.** They are cut from their segment, which was sought only among files of one piece.

**Fix.** `Lookup` finds a segment's piece in any file. See [the design](../answering-listed-urls.md).

**Cost.** None.

**Test.** A story in `box/src/test/broadcasts/holding.txt`, under "A listed URL is answered".
