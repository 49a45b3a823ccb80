# The upgrade to 0.7.0, and its archives

## The upgrade

    tools/audit/run --only upgrade --earlier OLD/bin/hearthcast

The audit still migrated and crossed protocols, as from 0.2.0, so the only trial of the changelog's steps had been [a script that was not kept](upgrade-and-parts-trial.md). It now takes steps 1 to 5, and kills each process
where an operator would stop it. The cluster has two origins, two schedulers, four boxes and two homes. The homes play a film, and an event with 1,100 segments of past and a standby. Two boxes are off with unsent receipts.
The new program came from its archive. All runs were on four shared cores, at loads of 120 to 270 on 32.

| Run | Film while upgrading | Event | Outcome |
|---|---|---|---|
| 1, a501e63f | 0 of 1,208 refused | None refused, longest wait 4.4 s, all 1,288 segments recorded | Stuck afterwards, by the audit's fault: it put a box's old disk back without `--moved`, so the box held its receipts, as it should. |
| 2, 33b59ba9 | None refused | None refused | **Stuck after the ledger's step:** three times, `status` said that no server answered in 4 s. A Maven build and a demo ran on the same cores, and each `status` took 16 s. |
| 3, 33b59ba9 | 0 of 1,409 refused | None refused, longest wait 6.9 s, all 1,317 segments recorded | 38 unsent receipts were paid, and a replay of old disks paid nothing. Credit was 98.9 to 99.2% of uploads. `caches_are_kept` broke, by the audit's fault (below). |

A request that is open at its own home's restart is not counted.

**Run 2.** `status` counts its own first handshakes in its 4 s, and needs 2.9 CPU-seconds in all (0.6.0: 2.5; two runs each). Viewers were served throughout, so the command was probably starved, and not the servers.
Nothing in the product changed for run 3, which had no build beside it, and in which every `status` passed. A command that is that short of CPU can still call a healthy server down.

**Changed rules.**

- `caches_are_kept` allowed origins a twentieth of the film since their restart. In run 3 they sent 50 MB, of which 31 were copies of the new event's recording. All 512 of the boxes' files of the film dated from before the upgrade.
  The rule now requires just that, file by file, and keeps its limit for the time after the event.
- `receipts_are_kept` counted a box's gain from the last closed period, before the channels had earned anything. For the boxes that are off, it now counts from when they were switched off.
- New: `event_goes_on`, `event_is_whole` and `uploads_are_paid`.

**Not covered:** the dashboard and alerts (step 6), a full cap, the library, DASH, several hosts.

**Stored data.** `ReleasedDataTest` lacked both builds of 0.2.0, which no longer compile. Their fixtures from 115c91e9 open whole, with no change to the product.

## Links in the archives

The whole archive had the manual without the journal, tools and sources that it links to. The others had single pages, whose links to other pages were dead too.

| Option | Why not |
|---|---|
| Ship what is linked | The journal links on to most of the source. |
| Link to the repository | It has no public address. |
| Forbid such links | The README's known issues must link to their tests. |
| **Ship the whole manual, and turn any other link into its file's name** | Chosen. It adds about 0.3 MB to a box's archive, and renames about 50 links. |
