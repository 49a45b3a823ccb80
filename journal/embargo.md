# Embargo: seeding a title before its release

**Problem.** A premiere is best served from caches that are already full, but a box's owner can read its disk, ask an origin for any segment and set the box's clock.

**Now** the publisher encrypts every segment before it signs it, the index and the title's own keys included. Origins, shards and boxes treat the ciphertext as any other title. A home decrypts
last, after verifying, in `HomeHost` and `LocalFirst`. Nothing below was measured against a built rival: the options were ruled out on paper.

| Where the key waits | |
|---|---|
| At origins, on the track of keys | Every home of a crowd would need a ticket at an origin, and an origin's mistake, or its old version, would give the key away. |
| In the catalogue's pages, wrapped | Homes of 0.4.0 fetch whole pages, and every key that could wrap it is rotated or retired. |
| Derived from the package | A new cut with the same sizes would get the same key and counters. |
| **In control's state, beside the pages** | It is on three replicas and in backups, and on no scheduler or origin. |

The release copies the key into the title's record, which is signed, and which each home fetches anyway under the directory's share of the cap. So a crowd's keys cost about 25 bytes more for each home,
and no clock but the leader's counts. A home treats a held title as one that it lacks, and so asks again, at its usual ration, whenever a player wants it.

Counter mode keeps sizes, so ranges, chunks and coded pieces need no change. A tag would add nothing: the manifest signs the ciphertext, and the directory signs the key. The counter leaves out the title's id,
since each edition has its own key. That is also why an interrupted upload cannot be resumed.

A home of 0.4.0 ignores the new field, but refuses every manifest that has a nonce. Control therefore holds no title without one.

A publish with no option over a held title keeps it held, since a nightly `publish --library` would otherwise give it away. The command is `premiere` because `./hearthcast release` builds archives.

## After a restore

A restored control released a title at its backup's time, unless a server knew of the postponement. The first idea was to trust the time if every server answered. But servers whose disks went back with control's
answer just like those that missed nothing. A late premiere costs one command and an early one cannot be undone, so every restore and `recover` now suspends every time, as does a late server's word.
The latest time that anyone knows is kept for the operator to confirm. A release that any server knows of stands. `RecallTest` has both the backup's time and an old disk's.
