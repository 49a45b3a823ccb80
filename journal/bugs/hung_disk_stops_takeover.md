# A standby never took over while one of two origins had a hung disk

**Found by** a model tester of live channels.

**How it showed.** The channel played on through the other origin. When its publisher was killed, the standby did nothing for the 110 s that were watched.

**Cause.** `OriginClient.newest`, `read` and `claim` waited for every origin that answered probes, 25 s each time, and a standby asks in every round.
The listings and reads behind these questions were outside `DiskWatch`, so by themselves they never made an origin say that it was stuck.

**Fix.** They are watched as reads. While an origin says that it is stuck, and another is not and writes in under 2.5 s, these three questions neither ask it nor wait for it.
Nor does `SecondCopies` ask it. A claim then lacks an origin's word, so the standby goes on in a new edition, as it does when an origin is down. `Fence`'s rules are unchanged.

**Not done.** Dropping it from `candidates`, as the tester proposed, would also stop its trims, and uploads that no other origin takes. One file that hangs is enough to be stuck.
Giving up when a disk only lags would cost a new edition for a slow disk. No try failed.

**Cost.** A takeover changes edition, and needs control, whenever one origin is stuck, even if that could have answered.

**Test.** In `HungOriginTest`, seen to fail first: `aStandbysClaimDoesNotWaitForADiskThatHangs`, which had been expected to fail,
`questionsPassOverADiskThatHangsInAListingAndNoClaimIsGranted` and `neitherAReadNorAPublishersLastLookWaitsForADiskThatHangs`.
`aClaimWaitsForADiskThatIsOnlySlow` and `theOnlyOriginInReachIsAskedThoughItsDiskIsStuck` guard the limits.
In one run of the tester's script, the channel went on 8 s after the kill.

`anUploadLeavesADiskThatHangsWhileTheTermIsConfirmed` failed once, because the second origin did not vouch. By reading, the first had not yet heard it
when the test stored its index, and passed nothing on. The test now stores the index at both. Its limit and assertions are the same.

**Left.**

- A question waits up to 10 s, once, until the origin calls its disk stuck. A look of `SecondCopies` that has begun by then waits 25 s, in the background.
- `hashes`, `stock`, `linksVersion` and `allHoldSome`, with which an upload is resumed or checked, still wait 25 s for it, and then go on.
- `anUploadReturnsToAnOriginThatFailedJustBeforeTheOtherHung` is still expected to fail. Leaving a stuck origin for one that has just failed would break off
  every write of over 10 s while the other refuses everything, and those finish now. That was not tried.
