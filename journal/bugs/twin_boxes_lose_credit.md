# A suspended box, and one identity on two boxes

**Found by** a model that listed what the manual's promises leave out. **The loss of credit is open.**

One box with 2 slots served four busy homes, and its transfers were counted from packets.

**Suspension does not break the slots.** The box was stopped for 1, 2, 3 and 10 s, and two homes for 3 and 10 s, with their monotonic clocks held still by a preloaded library.
At most 2 of 423 transfers ran at once. A slot is freed by the end of its upload and never by time alone, and a stopped clock only lengthens the wait after a start.

**Two boxes on copies of one folder** each kept to 2 slots, and together ran 4. No fix can make that 2: a box must lend while it hears no scheduler, and then it cannot tell
whether it has a twin. Neither household's line carries more than it offered.

**They do lose credit.** 215 of 548 receipts expired. Each box opened 28 terms in two minutes, and the ledger takes a term below the highest for a replay.
The ledger's count of expired receipts shows it, but nothing names the box.

**Not tried.** A box that is outranked by a term that it did not open could make a blind start, which the ledger remembers apart. That would keep all but the first receipts.
Until then, delete `identity.json` and `identity.spare` in a copied folder before it is started.
