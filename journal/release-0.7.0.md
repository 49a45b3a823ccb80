# The upgrade to 0.7.0, and its archives

## The upgrade

    tools/audit/run --only upgrade --earlier OLD/bin/hearthcast

The audit still migrated and crossed protocols, as from 0.2.0, so the only trial of the changelog's steps had been [a script that was not kept](upgrade-and-parts-trial.md). It now takes steps 1 to 5, and kills each process
where an operator would stop it. The cluster has two origins, two schedulers, four boxes and two homes. The homes play a film, and an event with 1,100 segments of past and a standby. Two boxes are off with unsent receipts.
The new program came from its archive, but in run 6 from a fresh clone. All runs were on four shared cores, at loads of 120 to 270 on 32.

| Run | Film while upgrading | Event | Outcome |
|---|---|---|---|
| 1, a501e63f | 0 of 1,208 refused | None refused, longest wait 4.4 s, all 1,288 segments recorded | Stuck afterwards, by the audit's fault: it put a box's old disk back without `--moved`, so the box held its receipts, as it should. |
| 2, 33b59ba9 | None refused | None refused | **Stuck after the ledger's step:** three times, `status` said that no server answered in 4 s. A Maven build and a demo ran on the same cores, and each `status` took 16 s. |
| 3, 33b59ba9 | 0 of 1,409 refused | None refused, longest wait 6.9 s, all 1,317 segments recorded | 38 unsent receipts were paid, and a replay of old disks paid nothing. Credit was 98.9 to 99.2% of uploads. `caches_are_kept` broke, by the audit's fault (below). |
| 4, 14c7d5f2 | | | Never began: 0.6.0's own control took over 60 s to start, on cores that others were using. |
| 5, 3b51efe8 | 0 of 732 refused | None refused, longest wait 3.9 s, all 1,218 segments recorded | Credit was 99.2 to 99.5% of uploads, and no cached file changed. `receipts_are_kept` broke, by the audit's fault (below). Judged again, all 14 rules held. |
| 6, 6609cb68, the final code | 0 of 746 refused | None refused, longest wait 4.6 s, all 1,220 segments recorded | **All 14 rules held.** Of 39 unsent receipts none was lost or paid twice. Credit was 98.9 to 99.5% of uploads. |

A request that is open at its own home's restart is not counted.

**Run 2.** `status` counts its own first handshakes in its 4 s, and needs 2.9 CPU-seconds in all (0.6.0: 2.5; two runs each). Viewers were served throughout, so the command was probably starved, and not the servers.
Nothing in the product changed for run 3, which had no build beside it, and in which every `status` passed. A command that is that short of CPU can still call a healthy server down.

**Changed rules.**

- `caches_are_kept` allowed origins a twentieth of the film since their restart. In run 3 they sent 50 MB, of which 31 were copies of the new event's recording. All 512 of the boxes' files of the film dated from before the upgrade.
  The rule now requires just that, file by file, and keeps its limit for the time after the event.
- `receipts_are_kept` counted a box's gain from the last closed period, before the channels had earned anything. So the upper bound now counts from when the box was switched off.
  Counting the lower bound from there too was a wrong guess: in run 5 a box held 12 receipts and gained 9, since three, of 4,181 bytes, had been credited already. Decoded from their disks, the two boxes' receipts
  came to 8,004,682 and 8,256,700 bytes, which is just what each gained since the period closed. The lower bound is as it was.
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

## The archives outside the checkout

One run each, of a501e63f to 35180075, on the same four loaded cores, with an empty environment but for the clone.

| Run | Result |
|---|---|
| `demo`, from the archive and from a fresh clone | 121 of 121 segments were right and came from peers, and all four boxes were paid. Credit for viewers was 1.5 MB where the client took 1.15, probably for reading ahead across rungs; that was not traced. |
| `docs/install.md`'s steps on private mounts, without `sysctl` or systemd: the units' command lines as their user, with boxes from the x86-64, `arm32` and Android archives on JDK 25 | 64 of 64 segments were right and came from peers. The three boxes were paid 12,800,572 bytes for 12,800,000. A later `status` called three of nine servers down, after 4 s of silence, while an upgrade ran on the same cores. |
| `sim` of `three-storms-small` | Five promises kept; 7.1 refused and 6,449 downgraded in 100,000 |
| `drill` of the same, at `--shrink 512` | Five promises kept; **1,861 refused and 72,371 downgraded,** saturated, with timers up to 1.8 s late. It shows only that the archive can drill. |

The `arm64` archive was built and weighed, but not run.
