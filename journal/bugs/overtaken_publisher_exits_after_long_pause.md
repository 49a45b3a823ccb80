# An overtaken publisher exited when its edition had been purged

**Found by** a model tester of live channels.

**Showed:** After a pause of nine minutes it exited with "title id 0 has been purged".

**Cause:** Any refusal of an upload ended a publisher, before its next look at the catalogue.

**Fix:** A running publisher tries again after any refusal. The catalogue decides whether it stands by or stops.

**Test:** `StandbyTest.aPublisherThatWakesToAPurgedEditionStandsBy`, on a fake clock.
