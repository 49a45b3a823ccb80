# A rerun did not ask boxes for a recording's lost segments

**Found by** a model's reading, as N1, and shown by a model tester of events and origins.

**How it showed.** Both origins lost an event's opening after its end. The rerun exited with 1, while three boxes had all 16 segments.

**Cause.** Mending ran only for an edition that was being written. A rerun could only replace the whole recording.

**Fix.** A rerun [puts lost segments and pages back](../recall.md#after-the-end), from the encoder or from boxes. That also mends a recording that two encoders made.

**Cost.** A rerun whose segments nobody has takes up to 30 s longer for each edition.

**Tests.** `KeptRecordingTest.aRerunGetsLostSegmentsBackFromBoxesAndTheEncoder` and `andALostPage`.
