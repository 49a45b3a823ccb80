# Rungs differed in their discontinuity numbers

**Found by** a model tester of live channels.

**Showed:** A rung that a restart added stayed at 0 while the others were at 1, and hls.js froze when it switched. A rung that had been out of reach was one ahead.

**Cause:** Each playlist counted alone.

**Fix:** `LiveSeams` keeps what each playlist adds to the encoder's count. A new playlist takes that on, after the others have been asked again. One that rejoins others which went on gets their count and a jump of its sequence, with no discontinuity.

**Test:** `LiveFieldTest.aRungThatARestartAddsHasTheOthersDiscontinuityNumber` and `aRungThatWasOutOfReachRejoinsTheOthersWithoutADiscontinuity`.

**Left:** a backup stream whose own encoder restarts still counts one more than the primary.

`LiveFieldTest.aBackupWhoseEncoderRestarts...` shows that, and is expected to fail.
