# An origin whose disk hung stayed healthy

**Found by** a model tester of the core under faults.

**How it showed.** It served nothing for a minute, while `status` said that all was well and shards went on sending homes to it.

**Cause.** No check looked at reads that neither return nor fail.

**Fix.** `DiskWatch` times the reads for viewers and for the rereading. After 10 s the origin is unhealthy. It also stops lending, but only
while another origin says that it can serve, so that one stuck file cannot take the last origin away.

**Cost.** Two operations on a concurrent map for each stretch that is read from the disk.

**Test.** `OriginHealthTest.aReadThatDoesNotReturnIsAProblemForAsLongAsItLasts`.
