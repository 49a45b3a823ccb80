# Homes knew control and their schedulers only at old addresses

Also moved_control_strands_homes_at_retire, moved_control_blocks_enrolment and moved_schedulers_strand_box.

**Found by** model testers of keys, of the replicas and of the core.

**How it showed.** After control had moved, no home could change key, and `--retire` shut them all out. A box with an earlier `join.json` could not enrol while a moved replica led.
A box that was off while both schedulers moved never found them, even with the new `join.json`.

**Cause.** Control's addresses were only in the join file. The schedulers' were taken only from the cached directory, once there was one.

**Fix.** The signed head lists control. A change of key tries those addresses and the join file's. An enrolment that fails fetches a head from any server in the join file, and tries what that lists,
so followers need not name the leader. A home whose listed schedulers are all silent tries the join file's, and then control.

**A trap.** With every scheduler down, a whole fleet would fall on control's TLS port. So a running home first waits for a random time of up to 100 polls, which the schedulers have spaced by the size of the fleet:
under a minute in a small one, and hours in the largest. One that has just started asks at once, and up to eight times.

**Cost.** About 100 bytes in each head. A box that has never enrolled still needs one address in its join file to be right.

**Tests.** The stories of moves in `DirectorySyncTest` and `HomeSourcesTest`, seen to fail first. `SourceRationTest` bounds the load.
The test of a change of key first failed by chance: it polled through `Enrolment.credentials`, which repairs the files that it reads, and so raced with the home.
