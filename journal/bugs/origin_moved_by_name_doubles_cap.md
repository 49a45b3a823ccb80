# An origin that was moved by its DNS name sent its share twice

**Found by** a model tester of the cap.

**How it showed.** An origin was cut off from the servers, and its name was pointed at a replacement. Under a cap of 10 Mbps the two sent 18.

**Cause.** A share, and a lease on it, belonged to a host's name. The guard that asks for `--stopped` compared only names.

**Fix.** A share belongs to a *seat*: a place in which only one process can run. An origin claims it when it first hears control, and the directory records it.
An origin in another seat sends nothing, and grants, confirms and witnesses nothing. It gets the share through `apply --stopped`, or by itself once control has waited the old lease out, which takes three origins.

| A seat could be | Verdict |
|---|---|
| The name's address | Misses a floating address. |
| A random id for each run | A restart would need control. |
| A random id in the data folder | Every new disk would need `--stopped`, and a copied folder would pass. |
| **The listening address on one machine, kept in the folder while that is no copy** | Chosen. Either the port or the folder's lock proves that the old process has gone. |

Recording the newcomer in the directory was also dropped: one that had been abandoned would get the share at some later `--stopped`. The command asks whoever answers to the name now.
A refused connection at the old address is not taken for a stop, since a firewall gives the same.

**Cost.** With one or two origins, a replacement waits for the operator even if the old host is off. Schedulers hear only the replacement, so a cluster's only origin serves nobody meanwhile.
The case therefore finds too little load, and no longer runs as it stands. An adapted copy makes the same measurement, then stops the old host, runs `apply --stopped`, and requires both the load and the cap.
A model tester found that copy not strict: it breaks on 0.5.0, but homes now leave the old host so soon that it also holds just before this fix.
The tester's own copy breaks there, and holds with the fix.
Control's log has two new entries, which 0.5.0 cannot read.

**Left.** A clone of a whole disk that also has the same address passes for the original. An origin of 0.5.0 claims nothing, so is not protected until it has been upgraded.

**Test.** `SeatTest`.

**The case, adapted again** by a model that wrote none of this. A firewall keeps the early home from the new host and from the directory, so it stays with the old host, which must send over half the cap while both are measured.
The limit is the original's. Then the old host is killed, `apply --stopped` is run, and the new one must send between half the cap and all of it.
In one run each, 0.5.0 sent 9.1 and 9.1 Mbps, and ccaf7ef0 sent 9.2 and 0, then 0 and 9.1. This copy was not run just before the fix.
