# After `recover`, control gave ids out again and undid settings

This covers `recover_reuses_home_id`, found by a model tester of replication, and `recover_undoes_settings`, known from [recovery](../recovery.md).

**How it showed.** Two disks were lost while the third replica was behind. After `recover`, a new home got an enrolled home's id and key. One
`set` then made control's old settings outrank a confirmed cap and revocation for good.

**Cause.** Only a restore skipped ids and opened a gap. `recover` told control's state nothing.

**Fix.** The replica that takes the order is often not the next leader, so the news has to travel, and survive crashes. A marker file with a call
of its own would have needed every peer upgraded, in the middle of an outage. The term already travels with every vote and is flushed, so
`recover` moves it to the next multiple of a billion. That also keeps the group out of terms that only a lost disk saw.

Control's state remembers the last multiple. While the term is past it, no replica signs, supplies or commits anything, and the leader commits
`SetBack`, which turns the state into a restored one. From there both losses take one path, ending in `Resume`.

A late server also overruled `revoke --undo` (`late_server_revokes_again`, shown by a model tester of the operator's tools), and a `set` to the value
that control already had. Control now notes both while any server is unheard. An `--undo` that only the late server knew was still lost, until
[a later fix](late_server_loses_drain.md).

**Cost.** Every `recover` of control, even one that loses nothing, waits for most servers and skips about 100,000 title ids. The log has new
entries, at which an earlier release stops.

`RecallTest.whatOnlyTheLastServerToReturnKnowsComesBackInForceBesideLaterChanges` failed once on a busy machine. It stopped its origin when that had
the directory in memory, which interrupted the write, so the disk never knew the cap. It now waits until the disk has it, and asserts the same.

**Tests.** `RecallTest.afterRecoverControlWaitsForTheServersKeepsWhatTheyKnowAndReusesNoId` and
`aLateServerOverrulesNothingThatWasSetSinceAndNoEpochBeginsWithoutIt`; `ControlStateTest.aSetBackOutlastsASnapshotAndTakesNoCommandUntilItResumes`;
`RejoinTest.operatorsWordLeapsPastAnyTermThatOnlyALostDiskSaw`.
