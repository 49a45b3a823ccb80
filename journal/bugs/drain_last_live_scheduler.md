# `drain` emptied a region whose other scheduler was down

**Found by** a model tester of the replicas.

**How it showed.** `drain` exited with 0. No box lent any more, and viewers were refused.

**Cause.** Any scheduler that was not marked as drained counted as at work.

**Fix.** `drain` first asks the others, and changes nothing unless one is at work. It asks again before it says that the scheduler can be stopped. `apply` refuses to leave a region with only drained schedulers.
Control's own rules are unchanged, so its logs replay as before.

**Tests.** The last two of `ReshapeTest`, seen to fail first.

**Cost.** `drain` asks the region's other schedulers twice, for up to 10 s each, and exits with 1 where it used to pass.
