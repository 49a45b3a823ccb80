# Two races in Ratis 3.3.0

**Problem.** Ratis's main branch has two fixes that no release has: RATIS-2761 and RATIS-2719. Both were read in the source of 3.3.0. Neither had been seen here.

| Option | Against |
|---|---|
| Wait for a release | 3.3.1 has neither fix. |
| Ship patched copies of two classes | Which copy loads depends on the order of jars. |
| **Guard from outside** | One more private field, which fails at the first start if it moves |

## Elections under the wrong lock

An election's thread checks that it is still a candidate, raises the term, votes for itself and stores both. It locks an adapter meanwhile, and a peer's call locks the server.

| What can happen | Harm |
|---|---|
| Both write `raft-meta` through one temporary file, and it ends up stale | None. The stored vote is never read: each start takes the highest term of all three, with its vote spent. |
| The file is torn, or one write fails | A torn one counts as a lost disk, and is refilled. A failed vote is not answered. |
| The replica votes for itself and for a rival in one term | None. The call that grants a vote ends the election, so its own vote elects nobody. |
| An ended election raises the term late, just as a later one has counted its votes | **The replica leads in a term that it never stood in.** |

The last needs one thread to stand still for an election timeout, and to wake between two steps of another. That was not reproduced: nothing can be hooked in between.
The call that ends an election waits for its thread. So a candidate now asks for no vote while such a call is in progress.

My first idea was to take the adapter's lock around each call. That would deadlock, since the call waits for the thread that needs it. My second was to wait 100 ms for the two locks that our calls hold.
But a rival's trial vote holds one too, and on a starved machine for longer than that, which would spoil sound elections.

## A log that never closes

`SegmentedRaftLog.close` joins the thread that trims its cache, while it holds the lock for which that thread may be waiting. `RatisRacesTest` holds it at that moment, and
without the guard it hung for the test's whole minute. Ending the thread before our own close would not do, since Ratis closes the log by itself after a fault of the disk.
`LogEviction` takes the thread's place, and ends it without waiting.
