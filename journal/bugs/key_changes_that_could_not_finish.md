# Changes of keys that could not be finished, or said too much

**Found by** a model tester of keys, from the code.

| How it showed | Cause | Fix |
|---|---|---|
| Once the file of an unfinished replacement was lost, that kind of key could never be replaced | Every run carried on with the newest key | `--force` makes another, and the lost one is retired with the rest |
| One rotten segment blocked `--manifest-key --retire`, with a message that blamed a publisher | The origin cannot write it again, so every pass counted it | After the first pass, each segment counts once |
| `revoke --undo` said that a box was let in, though its key had been retired meanwhile | A revoked box gets no new key | Where an epoch has been retired, it says that the box may have to enrol again |

The last box cannot be let in: the only proof of its identity is a retired key.

**Tests.** `KeyTroubleTest`, seen to fail first.
