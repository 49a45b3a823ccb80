# A live channel froze when one origin was cut off from the other servers, but not from its publisher

**Found by** a model tester who checked a record of clients' requests under faults.

**How it showed.** All four homes stood still for 46 to 53 s of a 60 s cut, while the publisher reported progress.

**Cause.** The cut-off origin confirmed uploads that it could not pass on. The publisher saw that two keepers lacked them, but sent a segment again only if no origin had it.

**Fix.** The publisher sends each new segment to every keeper that lacks it and has a share of the cap, and to any keeper while there are too few copies. Probes tell it which origins have no share, and it tries those last.

**Cost.** During such a cut the publisher's line carries up to three copies, until the origin's lease has run out.

**Test.** `RecordingsTest.aRunningPublisherSuppliesOriginsThatAreCutApart`.
