# A late server brought a stolen key back, and a backup forgot what must not be overruled

**Found by** model testers of the fixes to control and to restores, from reading.

**How it showed.** In a test: control was restored while the one server with a forced later epoch was away. `--retire --stolen` succeeded, the server returned, and the stolen key was accepted again.

**Cause.** The keys of whichever side had the later epoch were taken whole. Control's notes of what had changed while servers were unheard were also missing from its backups.

**Fix.** It notes the retirement, and takes no earlier key from a server that it has not heard since. Refusing to retire would have left the stolen key good for certain.
Backups hold the notes, as an optional field.

**Test.** `RecallTest.aLateServerWithAForcedEpochBringsNoStolenKeyBack`, seen to fail first. It was not shown on real processes.
