# `apply` retired all of a recording's stopped keepers

**Found by** a model tester who tried the suspicions on record.

**How it showed.** Of four origins, the three that kept an event were stopped and retired. `apply` exited with 0, `status` passed, and nothing played.

**Cause.** `OnlyCopies` took a silent origin to hold nothing of a live title.

**Fix.** That of [half a recording](half_a_recording_is_healthy.md). The manual no longer has to advise retiring one at a time.

**Test.** `RecordingsTest.newKeepersDoNotVouchForEachOtherAndCannotAllBeRetired`.
