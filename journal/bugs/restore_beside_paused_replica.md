# `control restore` passed beside a paused replica on another host

Part of K48. [An earlier fix](restore_takes_refusal_for_stopped.md) took a paused replica to look like a lost host.

**Cause.** Both let a request time out.

**Fix.** Only the paused one's kernel accepts a connection, so after a timeout that is tried. A replica that is cut off still looks lost.

**Test.** `RecallTest.aRestoreIsRefusedBesideAReplicaThatIsPausedElsewhere`.

**Cost.** Each lost host takes 4 s, and not 2.
