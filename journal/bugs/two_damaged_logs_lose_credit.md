# Damage in the open log was taken for a torn tail

Found by a model tester of replication.

**How it showed.** Two ledger replicas each had one flipped bit in the open segment, and the third was behind. Both cut off all that followed,
and the group went on without 2,400,000 credited bytes.

**Cause.** `LogRepair` counted only a closed segment as damaged. In the open one it stopped at the first bad entry, and looked no further.

**Fix.** A crash leaves the start of an entry and then padding. Anything else is a loss: a bad entry that was written to its end, a sound entry
after a bad one, or a bad header before entries. So is a missing term in a folder that has run, as when `log/` is gone and `snapshot` stays.

**Left.** A sector of zeros in the open segment passes for torn, since [a power cut can leave one](power_cut_counts_as_two_bad_disks.md).

**Tests.** `LogRepairTest.anyFlippedBitBeforeTheOpenSegmentsLastEntryIsALoss` and `lastEntryThatWasWrittenWholeAndHasGoneBadIsALoss`;
`LostDiskTest.logThatIsGoneBesideItsSnapshotIsALoss`.
