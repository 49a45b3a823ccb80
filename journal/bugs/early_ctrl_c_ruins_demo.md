# An `init` that was cut short blocked its folder

**Found by** a model tester of the operator's tools.

**How it showed.** Ctrl-C in the demo's first second left keys and no `join.json`, and every later start refused to replace them. A full disk did the same to `init`.

**Cause.** The folder was made in place, so its remains could not be told from a cluster's own keys.

**Fix.** Everything is made in `.init/` and then moved in. The next attempt deletes a draft that is incomplete, and finishes moving one that is complete. Nothing outside the draft is ever deleted.

**Tests.** The two stories of an `init` that was cut short in `ClusterDirTest`, seen to fail first.
