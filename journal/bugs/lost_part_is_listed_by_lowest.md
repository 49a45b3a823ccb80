# A rung whose part was lost listed parts that did not exist

**Found by** random broadcasts.

**How it showed.** `moments=10 rungs=1 parts=1 lost-parts=10 start@0`. They got 503.

**Cause.** The publisher said nothing until the segment was whole. The gateway took the rung for slow, and listed its parts by the lowest one's.

**Fix.** The publisher breaks the segment off as soon as it cannot read on, unless the rest may yet fit one part.

**Cost.** None. It is left open for a rung whose whole segment is a gap: nothing says so in time, and asking a shard whether each late part exists would add load in a shortage.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.
