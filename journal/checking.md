# One set of rules, for files and for a running simulation

**Problem.** A drill's record comes as files in any order. A simulation of 25 million requests should not have to write
files at all. Two checkers would drift apart, and the faster one would be the one that gets trusted.

**Options.** Sort the files by time and replay them into an online checker; or make the rules indifferent to order, and let
the online caller say when the past is complete. Sorting needs every row in memory twice and a serial replay.

**Choice.** The second. Each rule takes rows in any order and has `judge(until)`. From files, that is called once, at the
end. Online, it is called every 15 simulated seconds for what is over 30 s old, and the rule forgets it. A row that arrives
for a time already judged fails the promise, so the window cannot hide anything. Tests feed one evening both ways, broken in each
promise in turn, and compare the reports.

A receipt can be replayed at any time, so it cannot simply be forgotten. Leases are numbered within a term, so a sparse bit
set remembers each acknowledged one in little more than a bit.

**Ids are interned exactly.** Hashing them to 64 bits would be faster: the table's cache misses are about half of the
profile. But at 50 million ids one run in 15,000 would report a false violation, and a violation could not be named
without reading the files again. Segment hashes are compared by a 64-bit digest, since only the two being compared could collide.

**Own CSV reader.** The rest of the program uses Jackson. Here a file is cut into blocks at line ends and fields stay bytes, which
lets all cores work on one large file with no string for each field. The price is that a quoted field cannot span lines.

We later raced both our reader and our writer against Jackson's streaming CSV: five million `asks` rows (270 MB), one thread
of a shared AMD EPYC, the median CPU time of seven runs after two to warm up. Both writers gave the same bytes.

| For each row | Ours | Jackson 3.3 |
|---|---|---|
| Read | 85 ns, 54 bytes allocated | 202 ns, 392 bytes |
| Write | 83 ns, none | 99 ns, none |

The reader stays, at 2.4 times the speed on one core. The writer did not earn its 16 ns, and is now Jackson's. That race had
no hashes or lease ids, which now cost a string each: `sim` of `town-blackout` wrote the same record in 20.5 and 20.0
CPU-seconds, against 19.5 and 18.9 before.

**Missing rows.** Row counts sealed into each file were rejected: they would make a record fail after harmless
splitting, merging or sorting. A buffering writer says instead that it opened and that it closed, and the kinds vouch
for each other: an end needs its ask, a credit its lease, bytes played from the origin their egress.

**Clock error** is allowed only where two clocks meet. Allowing it on deadlines, as a first reading suggests, would let a
viewer be late by the error of some other machine.
