# Three ways for a bad log to pass for a sound one

**Found by** model testers of the code's dependencies and of the fixes to control, from reading. None was shown on real processes.

**A failed flush.** Linux marks the pages clean, so after a disk fault the entries read back sound, and another flush skips them. A replica now writes its newest log file over
itself, and flushes it, before it joins. That is up to 16 MiB at each start. `LogRepairTest.theNewestSegmentIsWrittenAgainInPlace...` shows the write; no test here can make a kernel lose pages.

**A failed truncation.** Ratis's flush index stays too high, so a resent entry that was only in memory could be acknowledged. By reading, a failure that Ratis ignores makes the next
write close the log while the call still holds its lock, so nothing gets in. One that it reports left up to 50 ms before the session ended. Appends are now refused from the report on.
`FailedTruncationTest` makes that report by hand, and was seen to fail with the guard taken out.

**A damaged last entry whose checksum ends in zero** passed for torn, one time in 256, so the disk did not count as damaged. If any of the checksum is there, that much must now be right.
`LogRepairTest.lastEntryThatHasGoneBadIsALossEvenIfItsChecksumEndsInZero` was seen to fail first.
