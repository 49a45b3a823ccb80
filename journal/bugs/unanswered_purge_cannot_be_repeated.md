# A repeated `purge` or `init` exited with 2

**Found by** model testers of the operator's tools, from reading. K48.

**How it showed.** Control stored a purge, and none of its answers came. The repeat found no such title. An `init` without `--config` finished an interrupted one, and then refused the folder as used.

**Cause.** The purge's [note](interrupted_purge_cannot_be_repeated.md) was written after the answer. `init` compared the draft with a new choice of free ports.

**Fix.** `purge` asks whether control knows the name, and if so writes the note first. A mistyped name still leaves none. `init` without a file takes a complete draft as it is.

**Left.** From another cluster folder, a purged name still looks mistyped.

**Tests.** `UnansweredPurgeTest` and `InitCommandTest`, both seen to fail first.
