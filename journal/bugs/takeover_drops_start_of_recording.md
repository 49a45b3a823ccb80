# A takeover made a growing playlist slide

**Found by** a model tester of clients and publishing.

**Showed:** With `-hls_list_size 0`, the ended playlist had segments 10 to 27 of 0 to 27.

**Cause:** Carried segments stayed only under `EVENT`. Otherwise the window kept its length at the takeover.

**Fix:** As many stay as the encoder lists before the new run, and all under `VOD` too.

**Test:** `StandbyTest.aTakeoverKeepsAllThatTheEncoderStillLists`.
