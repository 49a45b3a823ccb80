# Rungs counted discontinuities differently after encoder and publisher restarted together

**Found by** a model tester of fixes, once. A sweep of 78 orders of the two restarts showed it in one.

**How it showed.** A publisher died after one rung had restarted and before the other. A standby took over a window later, and marked one more in both: 2 against 1, for good.

**Cause.** A successor began to count each playlist's restarts from 0.

**Fix.** The index notes those counts, so the rung that is behind catches up at its next segment.

**Test.** `SuccessionTest.rungsCountAlikeThoughEncoderAndPublisherRestartTogether`, seen to fail first.

**Cost.** The counts differ for one segment. A publisher of 0.5.0 leaves no such note.
