# A long window's unread segments all gave one other segment

**Found by** a model tester of clients and connectors. It came with the fix that lists a long past before it is read.

**How it showed.** A publisher joined five minutes of `seg.ts?n=5`. Every unread segment had the same URI, which answered 200 with segment 141.

**Cause.** A live path leaves out the query, and versions tell such files apart. A file gets its version with its bytes, so one without bytes had the first file's URI. A gap had the same fault, since 0.5.0, for players that ask for gaps.

**Fix.** A promised file that shares its path with another gets a name of its own. A gap whose name has some content gets a version that no file has.

**Not chosen.** Reserving versions for promises. A successor knows only those of stored files, and would give them out again; a name is in the playlist that it adopts.

**Test.** `LongPastTest.segmentsThatOnlyAQueryTellsApartKeepUrisOfTheirOwn`, also across a restart and a takeover, and `soDoesAGapAmongThem`. All were seen to fail first.

**Cost.** None was measured. A gap that is a byte range keeps its name, since the next range may lean on it.
