# A spare's stub replaced a recording that a rerun had completed

**Found by** a model tester of live events, as a hole in the fix of [rerun_replaces_fuller_recording](rerun_replaces_fuller_recording.md).

**How it showed.** A rerun of `publish --live` on the main encoder filled a gap in the recording. The same command on a spare that had stopped in mid-event then replaced its 18 segments by 5, and exited with 0.

**Cause.** A spare shares no bytes with the recording, and is known only by having stopped while that was on air. That time began with the first listing of the name's newest programme. A completed recording is a new programme, so it began at the rerun.

**Fix.** The replacement's index notes when the event went on air, and that note comes before control's date. A further rerun hands it on.

Two other ways were weighed, and not built. Keeping the programme's id would tell gateways that players can carry on in an edition that numbers its segments afresh. And both that and a look at earlier programmes depend on the old edition, which control purges after three idle hours.

**Cost.** One note in the index, which older readers ignore. A completed recording counts as on air until its rerun, since that may have added a tail. So another event that finished before the rerun needs an `unpublish` first. The command says so, and exits with 2. A recording that 0.7.0 completed has no note, and is still dated from its rerun.

**Tests.** `KeptRecordingTest.evenIfRerunsHaveCompletedItSince`, with one rerun and with two, and `tools/known-issues/fixed/spare_replaces_completed_recording.py`.
