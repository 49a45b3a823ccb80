# A lost report of played bytes was never counted (K50)

**Found by** models that read the code.

**Cause.** Reports had no number, so one that timed out was [taken as heard](played_counted_twice.md).

**Fix.** Reports are numbered, and a scheduler remembers each home's last number. A home repeats an unanswered report to that scheduler alone, after each poll and off the polling thread.
If the port is closed, the scheduler has died with its counts, and the bytes go into the next report to another. So schedulers need not agree on anything, as was first thought.

**What no home can know.** A scheduler that stays silent for 30 minutes may have counted the report, which is then taken as heard. One that counts a report, is scraped, and dies without ever answering has it counted twice in that scraper's history. The figures pay nobody. That case is new with this fix, and expected to fail in `PlayedTest`. The fix stays, since a scheduler that hangs or is cut off before it is killed is the commoner fault.

**A mistake in the first version.** The JDK's client throws `ConnectException` for a missing route too, so an offline home took its scheduler for dead. A model tester of the fix wrote a case for that. A plain socket now has to be refused as well. No unit test shows this, since it takes a firewall.

**Cost.** A scheduler keeps 16 bytes and a hash table's slack for each home that has played in the last hour, twice over at most.

**Tests.** `PlayedTest`. Its expected failure asked the opposite of its other test, of one and the same paused scheduler. It now kills that scheduler, and asserts what it did.
