# A starting standby replaced a healthy channel

**Found by** a model tester of clients and publishing.

**Showed:** With control slow to answer, a standby made a new edition, and the running publisher exited.

**Cause:** It started once the catalogue had answered, without reading an answer that came while it read its source.

**Fix:** It asks control itself just before it starts.

**Test:** `StandbyTest.aStandbyWhoseLookAtTheCatalogueIsOutOfDateReplacesNothing`.
