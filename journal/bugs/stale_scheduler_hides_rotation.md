# An answer from a cut-off server counted as current

Also cut_off_site_raises_no_alarm.

**Found by** model testers of keys and of the replicas.

**How it showed.** Homes kept to a scheduler that was cut off from control, missed a rotation, and were shut out by `--retire`. Two servers that were cut off together confirmed each other's directory, so no alert fired.

**Cause.** Any answer reset the time since the directory was confirmed.

**Fix.** Each answer says how long ago control confirmed that server's version, itself or through others, and a node takes the latest. The time is counted from the question, so that two servers cannot keep each other fresh.
A home whose scheduler says over 20 s asks the others, at most every 10 s, and keeps to the freshest. If all are old, it [asks control now and then](moved_control_strands_homes.md), and plays on.
`directory_unchecked_seconds` is that time. Since it now rises everywhere while control is down, DirectoryStale fires only while control has a leader.

**Cost.** While control is down, a home of a large fleet polls up to four schedulers where it polled one.

**Tests.** `HomeSourcesTest.aHomeLeavesASchedulerThatHasNotHeardControl` and `DirectorySyncTest.serversThatHearOnlyEachOtherCountTheTimeSinceControl`, seen to fail first.
