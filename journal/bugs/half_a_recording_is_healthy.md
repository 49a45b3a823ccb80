# An origin with half a recording was healthy, and `apply` retired the only whole copy

**Found by** a model tester who tried the suspicions on record.

**How it showed.** One of two origins missed the second half of an event, and started while the other was stopped. It was healthy, `apply --stopped` retired the other, and nothing played.

**Cause.** `Repair` doubted a live title only if it had nothing of it. `OnlyCopies` took a silent origin to hold nothing of a live title.

**Fix.** An index that is not the end proves nothing until the publisher or every other origin has been heard. To retire a silent origin, one that stays must be sure of the newest index, and those that stay must hold all that it lists. See [the design](../inventory.md), which has the costs.

**Test.** `RecordingsTest.halfARecordingIsNeitherHealthyNorEnoughToRetireTheWholeOne`.
