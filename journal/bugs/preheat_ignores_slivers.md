# `--preheat` never ended for a title in slivers

**Cause.** A shard counted only the holders of whole shelves. On 54 slow boxes that could play the title with the origin down, `publish` still said "boxes hold 0% of it", and `explain` that some was on no box.

**Fix.** A shelf that is cut up has as many copies as the rarest of the cuts that the shard keeps.

**Test.** `SliversTest.aTitleHasAsManyCopiesAsItsRarestKind`.
