# Snapshots needed hard links, and printed commands were not quoted

**Found by** model testers of the code's dependencies and of the fixes to control, from reading. Neither was shown on real processes.

**Hard links.** A link keeps the last snapshot's space for the next. Where none could be made every snapshot failed, so the log would have filled the disk. The space is now simply given up.
`SnapshotFileTest` makes the link fail by a file in its way.

**Quoting.** The `recover` line that a replica logs, and the lines that `init` prints, fell apart at a space in a folder's name. They are quoted where need be. `ClusterDirTest.theRecoverLineCanBePasted...` gives the first to a shell.

Both tests were seen to fail first.
