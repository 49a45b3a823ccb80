# A home kept to one origin while others had room (K98, K131)

**Found by** a drill with six origins of 13 Mbps, which refused 864 of 6,092 requests at 37% of the cap. The manual then gave it as a limit.

**Cause.** Shards send a home to the same origin each time, so homes that met at one stayed there. And one share could be too small for a segment that several could send.

**Fix.** A viewer that is turned away, or whose origin needs over 90% of the time left, turns to another, among four at most. It asks a shard for each, since only shards know which are dead.
This is ported from [the unreleased work](../unreleased-work.md), where origins went by their places. That work's `journal/small-shares.md` has the designs that it compared.

**Cost.** When all origins are full, that work measured 30% more bids. A viewer may hold four connections. With one origin nothing changes.
A home whose own line is barely enough also tries other origins. On a stage it made up to three times the bids, took 0.2% more bytes, and played as much.

**Test.** `SmallSharesTest`, of whose seven cases six were seen to fail first. The drill was not repeated.

**Undone,** since on real lines it [cost far more](thin_line_fetches_twice.md). The bug is open.
