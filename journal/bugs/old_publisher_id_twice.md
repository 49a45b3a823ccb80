# A home played an earlier title's video for one from a publisher of 0.4.0

**Found by** a model tester of earlier suspicions.

**How it showed.** After two blind restores of one backup, 18 of 20 segments were another title's.

**Cause.** Such titles have no nonce, so a cached segment with the same id verifies.

**Fix.** A `Gap` records that its restore was blind, and control then refuses to begin an upload without a nonce. A random skip would keep such publishers working, but only make the wrong bytes rarer.

**Test.** `RecallTest.emptiedServersAreNoWitnessesAndABlindRestoreTakesNoTitleWithoutANonce`. The script that showed the bug waits for the titles, so it was adapted to accept the refusal.

**Cost.** After a blind restore, publishers must be of 0.5.0 or later. A restore among servers that are mostly on old disks is not known to be blind.

**The case, adapted again** by a model that wrote none of this. It accepts only the refusal that says "upgrade this publisher", with nothing listed. It then publishes with this release, so that the original check is still made of a full cache.
In one run each, 16 of 20 segments were another title's on 0.5.0. At ccaf7ef0 none was, though eight of the ten ids came twice.
