# A relay offered segments that its box had dropped

**Found by** a model tester of relays.

**How it showed.** With small heaps and viewers 16 s behind, each home counted about 3,000 broken transfers a minute, and a few early requests got 503.

**Cause.** `Copies.onLost` looked only for a copy of a run.

**Fix.** It tells every copy that has the segment, and a relay tells its guests.

**Tests.** `SmallTreesTest.aRelayOffersNoSegmentThatItsBoxHasDropped`, seen to fail first.
