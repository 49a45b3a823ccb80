# parity_shuts_out_old_box

**Found by** a model tester of shards and the cap. The rest of it is N14.

**How it showed.** A suspended box of 0.6.0 was not counted as an older home, so a new title got parity, and that home got 503 for all of it.

**Cause.** `Census` noted a box's release only while summing the usable boxes.

**Fix.** It notes it at each beat, whoever sends that.

**Still open (N14).** An older home that neither lends nor plays sends its shard nothing that tells its release. It does poll for the directory, but a poll by HTTP is the same in 0.6.0 and 0.7.0.
So the gate opens a week after such a home was last heard, or when all its shards restart. The fix left to try is a mark in new homes' polls.
Its price is that homes of 0.7.0 would hold up parity too, until a week after the last is upgraded.

**Tests.** `SliversTest.soDoesAnOlderBoxThatMayNotLend`. `andAnOlderViewerThatHasBeenIdleSinceItsShardsRestarted` is expected to fail.
