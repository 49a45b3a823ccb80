# Boxes' copies crowd viewers out of the origin

**Found by** a sweep of fresh random seeds; see [weak tests](../weak-tests.md), 1.

**How it showed.** Under seed 2000625, 8 of 104 requests were refused from 40 s after the last fault. The 29 viewers needed 58 Mbps of a cap of 239.

**Cause.** The caches are cold, and the origin is at its cap throughout. `Precedence` ranks the first copy of a lowest rung above a viewer's
last try, since that copy serves a crowd. Here few viewers share a title, so the copies serve almost nobody, and 1,075 last tries were turned away.

**Failed try.** With on-demand copies ranked just below a viewer's last try, that seed passes, and world 70198 refuses 1,511 per 100,000 for 2,666.
But world 2392, which is cold and has a crowd, refuses 42,514 for none, and `opening-night` downgrades 1,811 for 1,244. So it was not kept.

**The real cause.** Adding up the origin's bytes by rank showed copies taking 770 MB in each 40 s as first copies that a crowd awaited, where all viewers together played 290 MB. A cold shard orders copies of an upper rung for a
single viewer, and called each of them pressing. The box took that for a crowd, and fetched the whole run's lowest rung ahead of everyone.

**Fix.** Such a copy is pressing only for three viewers or more, or if its lowest rung is cheap. A crowd of up to ten may cause no further order, so a box also makes its copy pressing once three viewers have greeted it.
Seed 2000625 passes. The sweeps are in [worlds_collapse](worlds_collapse.md).

**Test.** `RunCopiesTest.aColdRunsDearLowestRungGoesAheadOfViewersOnlyForACrowd`.
It was later seen to fail for one viewer with every such copy ordered as pressing, and for six with the box's count of greetings taken out.
