# Uploads of a lower rung's peaks earned nothing

**Found by** a model tester of the ledger.

**How it showed.** A low rung had peaks of 130 KB under a rung whose segments were all 100 KB. A box threw away the proof for each peak that it had sent: 2,080,000 bytes, against 5,901,261 credited.

**Cause.** A grant covers its rung and all below it, but took its leases' worth from that one rung's largest segment.

**Fix.** The worth covers the largest lease on any rung that is granted. That includes a small rung which a stripe's relay carries whole.

**Cost.** No format changes. Where a channel has such a small rung, a relay's lease is now worth 16 MiB and not 4, which loosens the bound on what a colluding pair can earn from it.

**Test.** `RealSizesTest.aLowerRungsPeakIsPaidEvenIfNoSegmentOfTheGrantedRungIsAsLarge`.
