# Rungs differed in their discontinuity numbers

**Found by** a model tester of live channels.

**Showed:** A rung that a restart added stayed at 0 while the others were at 1, and hls.js froze when it switched. A rung that had been out of reach was one ahead.

**Cause:** Each playlist counted alone.

**Fix:** `LiveSeams` keeps what each playlist adds to the encoder's count. A new playlist takes that on, after the others have been asked again. One that rejoins others which went on gets their count and a jump of its sequence, with no discontinuity.

**Test:** `LiveFieldTest.aRungThatARestartAddsHasTheOthersDiscontinuityNumber` and `aRungThatWasOutOfReachRejoinsTheOthersWithoutADiscontinuity`.

**Later:** a backup stream whose own encoder restarted still counted one more than the primary. Now a playlist that goes on marks a discontinuity too, at its next new segment.
Having the backup jump without one would break its own players. The two marks may lie a segment apart. `LiveFieldTest.aBackupWhoseEncoderRestarts...` failed before.

At first that counted a restart twice where one encoder marked it by itself, as a model tester of these fixes found (marked_restart_counted_twice). A playlist now follows only if its count is lower.
`LiveAdsTest.aRestartThatOneEncoderMarksItselfIsCountedOnce` was written with that fix.
