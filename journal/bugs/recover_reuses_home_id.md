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

## It came back, by another way

**Found by** the first run of 0.4.0's cases on 0.6.0, on a busy machine. The survivor was slow to start, so the two empty replicas advised `recover` before they had heard it, and the case obeyed.

**Cause.** There were two, and 0.5.0 has both by reading.
1. The order let two empty replicas go on with each other. Once the survivor answered they copied its snapshot, elected one of themselves, and overwrote its log. A ledger would have lost all credit since its snapshot so.
2. That left control with no entry at all. It had no state to set back, so it founded a new cluster, whose date outranked all that the servers knew.

**Fix.** `recover` is refused, and not advised, unless one of the two replicas has data. A founding that follows a `recover` gets the lowest version, and is then set back like any other state.

**Tests.** `RejoinTest.twoEmptyDisksCannotGoOnWithoutTheThird` and `RecallTest.aRecoverThatLeavesNoEntryAtAllFoundsNoNewCluster`, both seen to fail first.
`LostDiskTest.threeEmptyDisksNeverFoundANewGroup` gave two orders that were taken and did nothing. It now expects the refusal, and still that all three wait.

**Cost.** A new cluster whose very first start needs `recover` waits for its other servers, as a restored one does.
