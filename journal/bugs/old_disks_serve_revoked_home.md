# A revoked home played again when most servers returned with old disks

**Found by** a model tester of the known suspects. It is K53, and was the limit K126.

**How it showed.** After `revoke`, every server stopped. A scheduler, the origin and two ledger replicas came back with earlier disks, without control. The revoked home played six segments of six.

**Cause.** A starting scheduler took the word of most servers that its directory was not old, though none of them had heard control. Old disks agree with each other.

**Fix.** Only control counts, or a running server that has heard it. The rule of "most servers" is gone, and so is its twin, by which all servers together made each other healthy.

**Cost.** After a power cut of every server, viewing waits for control, and control needs all three replicas to start. In 0.5.0 peers served then, though origins did not.
So `control waive` gives the operator's word in place of control's, and `status` and every server's health name it.

| What the word could cover | Verdict |
|---|---|
| Each server's own disk | No: a scheduler with an old disk would serve, beside a ledger replica that knows better. |
| Schedulers only, as in 0.5.0 | No: live channels and cold titles would stay dark, which nobody would expect of the command. |
| **The newest directory on any disk, for all servers** | Chosen. It refuses while a server is silent, unless given `--allow-silent`. Origins then act on one version, so they keep to that version's cap. |

The word is not stored. A server that restarts takes it from any other that still runs.

**Left.** A ledger replica still credits by its own disk's keys while control is down, and a waiting scheduler still hands homes its directory. Neither lets a home fetch anything.

**Tests.** `DirectorySyncTest.aSchedulerWhoseDiskMayBeOldGivesNoGrantsUntilItHearsControl`, which replaces one that pinned the rule of most servers and is the deleted test of T13 in its new form;
`aServerThatHasHeardControlCorrectsAnOldDiskAndVouchesForIt`; `WaiveTest`.
