# Replicas whose calls were slow never elected a leader (K72)

**Found by** tests on a saturated machine: new groups went through 9 to 14 terms in a minute, and committed nothing.

**Cause.** A vote takes a handshake and several syncs, and counted only if it came within the election timeout of 0.4 to 0.8 s. That never grew.

**Fix.** `ElectionTimeout` doubles, up to eight times the usual, when a vote or a beat is answered too late, and halves after each 15 s without a slow answer. Ratis has no setting for that, so it is put into a private field.
The first try did only that, and changed nothing: Ratis has other settings for the time before its first leader. JDK 26 is expected to warn of that; it was not run.

| Not chosen | Why |
|---|---|
| Doubling after each failed term | After a partition, all would be slow to elect though calls are fast |
| Starting Ratis again with a longer timeout | That loads the snapshot again, on a machine that is already short |
| Keeping connections for votes | It would not help a slow disk |

**Cost.** If a leader dies within 15 s of a late vote, its successor takes twice as long.

**Test.** `ElectionTimeoutTest`. With 220 ms on each wire, three replicas did not serve within 60 s before.
