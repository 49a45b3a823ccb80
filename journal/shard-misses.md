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

Each row adds one change to the row above. A column is one run in turns, at 60,000 a second, on a machine that others kept busy; its level is the machine's, and only steps within it count.

| ns a request | Run 1 | Run 2 | Run 3 | Run 4 | Gain alone | Bytes allocated |
|---|--:|--:|--:|--:|--:|--:|
| `d2a98ef7` | 2,943 | 3,503 | 3,563 | 2,995 | | 163 |
| A slow census | 2,858 | 3,246 | | | 3; 7% | 163 |
| A home's grants by answer | 2,618 | 3,187 | | | 8; 2% | 161 |
| A complete `LookAhead` | 2,330 | 2,895 | | | 11; 9% | 131 |
| Draws by stretches | 2,226 | 2,466 | | | 4; 15% | 131 |
| Relays fetched together, and emptier tables of homes | | 2,321 | 2,451 | | 6%; 5% in a further run | 135 |
| The MAC | | 2,320 | 2,133 | 2,113; 2,039 | 0; 13%; 4% in a further run | 50 |

**Together they gain 31 to 40%.** Ticks fell from 440 ns a request to 150, and the slowest hundredth of them from 1.4 ms to 0.5.

The whole scheduler gains less. These are `d2a98ef7` without and with the six changes, in turn, by `bench placement --mix homes --rate 60000 --seconds 20` on six cores. No grant was wrong.

| | µs a request | Outside the kernel | Undecided of 1.2 million | Heap for a box, KB |
|---|---|---|---|---|
| Before | 10.5; 9.8; 8.7 | 5.7; 5.9; 5.6 | 64; 17; 16 | 2.1; 2.0; 2.0 |
| After | 8.7; 7.9; 9.0 | 4.5; 4.9; 4.9 | 11; 0; 90 | 1.9; 1.8; 1.8 |

The kernel took 3.0 to 4.7 µs for the same datagrams, so the totals overlap. Only one of the six runs was held: both builds still had a stall in the directory's reports, which is the likely cause, and is gone since.

- **The census** read 160,000 boxes a second, nearly three for each request. The roster now keeps two exact sums, of usable boxes and busy slots, and the census hurries only while those differ from its own. Shards of up to 20,000 boxes count as before.
- **A home's grants** were a list through the log, walked anew for each grant past 30. An answer's grants now lie together, at 16 bytes each where they took 32, and are walked once for each answer. Pages are used again.
- **`LookAhead`** fetched three of a box's six lines, and the first slot of a shelf where the sample began elsewhere. The sample's start is now a salted hash of the ask. It also fetches the title, the crowd, the home's counters and a box's porter. Crowds moved to a chained table for that, and one that was never copied has no lists.
- **A draw** gathers a stretch of holders, loads their marks together, and keeps the best by `max` and `min`. Its distribution is the same, but its random numbers are not.
- **Relays** are fetched together for a draw, a recount and a parent. A recount takes one long stripe at a time, which cut the worst tick in `ShardWorkTest` from 395,000 steps to 313,000.
- **The MAC** collects its words and then hashes them in one loop, so its callers are inlined and allocate no keys. A key's two halves share a loop. The wire is unchanged, as the digest shows.

## Stalls that the mix does not have

The benchmark never publishes or revokes. We did both to a shard of 305,000 boxes.

| The longest tick, ms, twice each | Before | After |
|---|---|---|
| Nothing | 0.5; 3.0 | 0.8; 1.2 |
| One home is revoked | 64; 24 | 8; 3 |
| The catalogue changes | 19; 14 | 8; 6 |
| The table of ISPs changes | 24; 24 | Not improved |

A revocation placed every box anew, and now places only those that it touches. A new plan was finished by a sort, a dozen streams and a binary search for each shelf, and is now two loops.
A new table must hold from the next ask on, so it still walks all boxes in one tick. Done by a stream, that took 39 and 33 ms; it is a loop again, and was not timed since.

## Tried, and not kept

All in run 4, against 2,113 and 2,039 ns, unless they say otherwise.

| Option | Outcome |
|---|---|
| No `LookAhead` at all | 2,525. It is now worth a fifth, where earlier entries could not show that it was worth anything. |
| A box's key kept in its record, which spares 20 of a grant's 148 rounds | 2,133 |
| A record's cold fields set apart, for a line less | 2,069 |
| Samples of three boxes for each that is drawn, not four | 2,045, so its cost in quality was not looked at |
| One hashing loop for everything, with a key's halves in turn | 2,261 and 2,204 against 2,128 and 2,154 in a further run. The shared loop stays, though it writes the round out twice more. |
| The parallel collector, to see what Shenandoah's barriers cost | About 2,100 in a run of its own, so nothing that we could see |
| At a start, notices for the first three boxes or each stripe's first, and tips for the rest | 5% fewer datagrams in `homes-evening`, and 11% in `homes-match`. That started in 199 ms for 390, but downgraded 2,090 to 2,240 per 100,000 for 590 to 760. `homes-outage` downgraded more on all four seeds, by 1 to 7%. |
| A cheaper MAC, or fewer | Not built. Homes of 0.7.0 check every one, so both kinds would be needed. All MACs are about 0.3 µs. |
| Faster joins | Not built. A join with its list of shelves takes 21 µs, half of it in the holders' tables. Growing those by half, not a quarter, might spare a fifth. |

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

The shard's Java is now flat. These are clock readings between its stages, just before the last two changes to relays and the MAC took their final form.

| ns a request | |
|---|--:|
| Signing and writing answers and notices | 360 |
| Drawing relays, enlisting them and naming parents | 330 |
| Drawing holders, and fetching the boxes that were drawn | 330 |
| Looking ahead | 280 |
| Opening datagrams, reading asks, reviews, limits and live edges | 300 |
| Ticks | 140 |
| Bounding a home's grants, with its withdrawals | 120 |
| Beats | 100 |

**The kernel now costs as much as the shard.** In one profile of `50b81e76` on six busy cores, the Java threads took 7.4 µs: sends 2.5, receives 0.6, the shard's Java 3.0, and polls and the rest 1.3.
Twice opentracker allows about 3.5 µs in all. So even a shard at its floor would miss it, unless it sent fewer datagrams.

| Datagrams out, a request | | What could spare them |
|---|--:|---|
| Answers | 0.130 | Longer runs, which [cost rungs](placement-speed.md) |
| **Withdrawals** | 0.10 | See below |
| Notices | 0.09 | Two thirds are for starts, by arithmetic. Tips there cost rungs, as above. |
| Acks | 0.05 | Boxes ask for them |

**Withdrawals were a surprise.** A live viewer with sound and an index holds 18 grants, and its renewal overlaps them, so it passes [the 30](hoarding.md) that a home may have and loses six or more that are in use.
The bound is a promise, and naming fewer relays would trade 84 s of a spare for 15 s of an old grant. If the light pools first renewed at half their life, they would be out of phase with the picture's, and a home would stay within 30.
That is a change to homes, worth about 0.7 µs a request, and it was not built. The mix renews a home's three pools at one instant for good, where real ones drift apart, so it overstates the gain.

## Two wrong grants in the fleet's run

The run of `d9f48669` on 18 regions counted two grants as `wrong_segment`, in the two regions that were slowest to recover from the restart. We first suspected these changes: an index used again, or a record fetched ahead and used too late.

The benchmark adds another kind to that count: a grant on a box that never got its order to copy. It did so for the whole run, but showed `unordered` only for the scored time, which ends at the restart. So its 0 said nothing. It now shows that for the whole run too.

We gave the shard's benchmark 1,200 s at 4,000 requests a second, with seven restarts and 50 rejoins a second. A fifth of all datagrams to the shard were lost or late, and a third of the boxes were silent for 700 s, so that the roster forgot them. Each run checked about 2.9 million grants.

| Grants on a box without the shelf; on one without its order | No reply lost | 0.1% lost | 5% lost |
|---|---|---|---|
| `d2a98ef7` | 0; 0 | 0; 0 | 0; 6 |
| With these changes | 0; 0 | 0; 0 | 0; 9 |

So the two were probably [lost orders](lost-orders.md) that were never made good, which both builds have. **That is not shown:** the run's files cannot tell the two kinds apart, and this trial had one shard, so no box strayed to another.
