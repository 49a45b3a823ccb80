# damaged_sighting_stops_sound_ledger

**Found by** a model tester of the ledger's fixes. No release had it.

**How it showed.** One changed bit in one control replica's `sightings/ledger-0.json` kept a sound ledger group from starting: it seemed to have lost changes.

**Cause.** The file had no checksum, and a figure that was too high was never replaced.

**Fix.** It has one. A damaged file counts for nothing, and the next report replaces it.

**Test.** `OnlookersTest`.
