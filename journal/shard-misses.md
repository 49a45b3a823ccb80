# What a request costs inside the shard

**Problem.** A request cost a scheduler 9.65 µs at 60,000 a second and 305,000 boxes. A profile gave the shard's own Java 46% of the Java threads' time, and the kernel's sends 28%.
[Earlier tuning](placement-speed.md) had gained nothing that could be measured, since whole runs differ by 20%.

## A benchmark that can tell

`tools/shard-bench/run` drives one shard with the placement benchmark's own homes, in virtual time and without sockets. Only the shard's calls are timed, and every grant is checked.
A seed gives the same datagrams in every run, so a digest of them shows that a change has left all answers as they were.

| How two builds were compared | The same build twice, ns a request |
|---|---|
| Two processes at once, on cores of their own | 2,701 and 2,762; in later pairs of runs 2,750 and 2,145 |
| **One process and one thread, in turns of a virtual second** | 2,030 and 2,066; 2,261 and 2,204; 2,128 and 2,154 |

Cores of this virtual machine differ by a fifth from minute to minute, so only turns resolve about 3%.

**The profiler misled us.** It gave `HomeTable.find` 6% after the cell had been fetched, and we looked for a flaw in the fetching. Clock readings between the stages gave that loop 0.5%.
A stalled load is charged to whichever inlined frame is near. Shares of whole subtrees were right.

## The limit

On this machine a load that waits for memory takes 160 to 280 ns, and 9 ns if it overlaps others. A round of SipHash takes 1.4 ns. A request needs about 190 rounds, and 45 cache lines by our count, so the floor is about 0.7 µs.
The shard took 2.5 to 3.5, by the machine's load. **So the cost was about ten misses that each waited alone, and not the number of lines.**

| Fetching boxes at random, ns a box | One at a time | Six | 32 |
|---|--:|--:|--:|
| An object of six lines, found through an array | 357 | 74 | 37 |
| A row of two lines in one array | 198 | 46 | 18 |

A request touches 1.2 boxes. Flat rows would thus save 25 to 35 ns of 2,500 once fetches overlap, and perhaps three times that in the shard's colder caches. They would rewrite 35 classes, so **`Member` stayed an object,** and the work went into overlapping.

## Each change alone

STEPS

- **The census** read 160,000 boxes a second, nearly three for each request. The roster now keeps two exact sums, of usable boxes and busy slots, and the census hurries only while those differ from its own. Shards of up to 20,000 boxes count as before.
- **A home's grants** were a list through the log, walked anew for each grant past 30. An answer's grants now lie together, at 16 bytes each where they took 32, and are walked once for each answer. Pages are used again.
- **`LookAhead`** fetched three of a box's six lines, and the first slot of a shelf where the sample began elsewhere. The sample's start is now a salted hash of the ask. It also fetches the title, the crowd, the home's counters and a box's porter. Crowds moved to a chained table for that, and one that was never copied has no lists.
- **A draw** gathers a stretch of holders, loads their marks together, and keeps the best by `max` and `min`. Its distribution is the same, but its random numbers are not.
- **Relays** are fetched together for a draw, a recount and a parent. A recount takes one long stripe at a time, which cut the worst tick in `ShardWorkTest` from 395,000 steps to 313,000.
- **The MAC** collects its words and then hashes them in one loop, so its callers are inlined and allocate no keys. A key's two halves share a loop. The wire is unchanged, as the digest shows.

## Stalls that the mix does not have

The benchmark never publishes or revokes. We did both to a shard of 305,000 boxes.

STALLS

## Tried, and not kept

TRIED

## Placement's quality

Seeds 9101 to 9104, which nothing was tuned on. All runs kept the five promises.

| Before; after | Refused per 100,000 | Downgraded | First segment, p50 in ms |
|---|---|---|---|
| homes-evening | 0 | 16, 25, 0, 0 | 731, 725, 711, 801 |
| | 0 | 0, 0, 0, 0 | 723, 711, 714, 711 |
| homes-outage | 0 | 270, 447, 732, 1,246 | 713, 713, 715, 709 |
| | 0 | 301, 390, 696, 997 | 714, 721, 715, 709 |
| opening-night | 0 | 33, 39, 106, 28 | 566, 598, 547, 598 |
| | 0 | 72, 28, 56, 56 | 598, 629, 598, 598 |
| three-storms-small | 0.7, 0.7, 0, 2.8 | 6,296, 6,579, 6,372, 6,549 | 549, 540, 555, 564 |
| | 0, 0, 0.7, 0.7 | 6,278, 6,409, 6,268, 6,291 | 536, 585, 604, 547 |

None of these has a shard large enough for the slow census, or a stripe long enough for the divided recount. `CensusTest` and the benchmark cover those.

## What stands in the way

WAY
