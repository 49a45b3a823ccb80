# Boxes' copies crowd viewers out of the origin

**Open. Found by** a sweep of fresh random seeds; see [weak tests](../weak-tests.md), 1.

**How it showed.** Under seed 2000625, 8 of 104 requests were refused from 40 s after the last fault. The 29 viewers needed 58 Mbps of a cap of 239.

**Cause.** The caches are cold, and the origin is at its cap throughout. `Precedence` ranks the first copy of a lowest rung above a viewer's
last try, since that copy serves a crowd. Here few viewers share a title, so the copies serve almost nobody, and 1,075 last tries were turned away.

**What was tried.** With on-demand copies ranked just below a viewer's last try, that seed passes, and world 70198 refuses 1,511 per 100,000 for 2,666.
But world 2392, which is cold and has a crowd, refuses 42,514 for none, and `opening-night` downgrades 1,811 for 1,244. So it was not kept.
A fix has to rank a copy by how many wait for it, which the origin is not told.

**Test.** `tools/known-issues/cases/cold_copies_crowd_out_viewers.py`, which is expected to fail.
