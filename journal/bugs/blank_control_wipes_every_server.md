# Three blank control folders wiped every server's directory

**Found by** a model tester of the operator's tools, control and the ledger.

**How it showed.** Control's hosts were set up again with the folders that `init` made. It founded a second cluster, and every server took that directory: titles gave 404, the cap rose, a revoked home played, and `join.json` enrolled under a device's id.

**Cause.** The leader founded without asking anybody. Every founding had era 0, so a server could not tell the second from the first, and the calendar gave the second the higher version.

**Fix.** The leader asks the servers first, and if any has a directory it goes the way of a restore. Each founding also has an era of its own, so a server that was silent keeps its copy, and control goes that way when it returns. See [founding control](../founding-control.md).

**Cost.** Format 4 of the log. A silent host delays a founding by 2 s.

**Test.** `BlankControlTest`.
