# A follower that was slow over a snapshot never caught up

**Found by** the manual, which gave it as a limit.

**How it showed.** In a throwaway test on three replicas, a follower was held in its load while the leader wrote three snapshots. It then had to fetch another, as it would have for ever.

**Cause.** The leader kept its log back only to the snapshot before its latest. It also wrote each snapshot over the file of the one before last, which a slow download was still reading.

**Fix.** `LogHold` keeps the log from a snapshot that a peer has asked for, and follows the slower follower until both are past the latest snapshot. A file that is being read is not written over.

**Cost.** The leader's log grows meanwhile, for up to 30 minutes without progress, and only while the disk has room for another snapshot and log.

**Tests.** `SlowFollowerTest`. The throwaway test failed before and passed after, but a chance election would fail it, so it was not kept.
