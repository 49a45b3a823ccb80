# 2.75M receipts a second through snapshots

## Problem

At 5.2 receipts a batch the peak is 527,000 datagrams a second, each for a random one of 14M accounts. The accounts come
to 1.46 GB, and must be snapshotted without holding up commits for 100 ms.

## Choices

**Check before the log.** Up to eight threads share the replica's UDP address and check seals, mints and proofs. Only
box, term, number and bytes are logged, about 11 bytes a receipt against 41 on the wire, and followers do no cryptography.

**Copy accounts, not pages.** Page-level copy-on-write was rejected on paper: at this rate each of the 3,400 pages is
written within about 50 ms of a snapshot's start, so the apply thread would copy the whole table at once. Instead an
account that is about to change ahead of the scan is copied out and skipped later. Exports and backups use the same scan,
and pay for it by being unordered.

**A split hash index.** The first index mapped blocks of 256 neighbouring ids, 4 bytes a box when ids are dense. But ids
carry the region above a serial that all regions share, so 18 regions would have made it 72. It is now 1,024 small hash maps,
none of which takes long to grow.

## What the first measurements showed

The first version missed p99. The apply thread took about 860 ns a batch, 47% of a core, and looked safe. The likely
cause, not traced: a snapshot adds a copy to many batches and competes for the lock, leaving little room to work off a
queue. Most of the 860 ns was cache and TLB misses, taken one after another.

| Applying random batches to 14M accounts, on a busy Xeon | ns a batch, three rounds |
|---|---|
| One batch at a time | 892, 887, 809 |
| The same with transparent huge pages | 513, 486, 483 |
| Decode the entry, find all its accounts, touch them, then credit | 386, 351, 273 |
| The same with transparent huge pages | 326, 297, 299 |

Overlapping the misses gains more than huge pages and needs no JVM flag. In the same step the fronts began to gather for
10 ms instead of 5, which halves the log's entries; the two changes were not measured apart.

| `bench ledger --rate 2750000`, 32-core EPYC, three alternating runs | Before | After |
|---|---|---|
| p50, ms | 10.1, 9.9, 9.1 | 13.6, 12.2, 11.5 |
| p99, ms | 309, 199, 507 | 37, 31, 26 |
| CPU-seconds of three replicas in 60 s | 591, 546, 543 | 495, 482, 460 |
| Restart, s | 20.7, 21.3, 20.0 | 18.4, 15.8, 15.6 |

## Left as it is

A restart took up to 27 s after the heaviest runs, against a goal of 30. Rebuilding the accounts from a snapshot takes about 4 s of
that. Snapshotting every 512 MiB of log instead of every 1 GiB would shorten the replay, but raises the disk's load at
peak from about 75 to 120 MB/s. What limits the rate above 4M a second on one machine has not been profiled.

## Fences in a flyweight

One search found 2.5M a second where version 0.2.0 had found 5.9M. A search steps by 1.4 on one p99 each, so it magnifies noise. Holding
4.2M for 25 s, in turn with 0.2.0 on an otherwise idle 32-core EPYC, showed a real but smaller loss:

| Three runs each | Receipts per CPU-second, thousands | p50, ms |
|---|---|---|
| 0.2.0 | 340, 385, 391 | 345, 35, 26 |
| With runs, copies and older marks | 327, 319, 349 | 2,372, 3,490, 332 |
| 0.2.0 again, on another machine of the same kind | 348, 386, 397 | 55, 33, 26 |
| After the changes below | 351, 391, 405 | 74, 26, 20 |

The host took more CPU away in two of the slow runs, but the third was undisturbed and still 10% behind. Three things changed, and were not measured apart there:

- `Account` and `Credited` were lasting flyweights, pointed anew six references a receipt. G1 fences such a store into an old object. They are now made for each use.
- A snapshot's copies had moved into the crediting loop, where their cache misses cannot overlap, and the older marks were not touched ahead.
- The ledger asks for huge pages. Applying batches alone, on a busy machine, only this stood out from the noise: about 340 ns a batch against 540.

Checking a run's mint once for a whole batch was left out. The benchmark's batches are nearly all of one run, and would have flattered it: a pool spreads a viewer's segments over several boxes.

## Details, as of 0.6.0

In `bench ledger`: The load comes from another process and 1,024 addresses, on a fixed
schedule, in batches of 5.2 receipts with 1% repeats. Every verdict and balance is checked, again after killing all replicas.

On three 8-core virtual machines with 2M accounts and the load on a fourth, one search held 369,000 receipts a second for 15 s. No machine was over 45% busy, and their tunnels are the likely limit.
At 260,000 a second, the leader's power was cut, and later its successor was cut off. The longest silence was 1.1 s, and all 26 million receipts were counted once.

## Details, as of 0.7.0

These are three runs of a build of 0.3.0 with `--rate 4200000 --seconds 25`, which is about its limit, on one 32-core AMD EPYC virtual machine shared with the load.
The fixes of 0.4.0 and of 0.6.0 each cost about 6% of the receipts a CPU-second, and a commit now takes 3 to 7 ms longer.

| Measure | Median | Range |
|---|---|---|
| Receipts per CPU-second, all replicas | 391,000 | 351,000 to 405,000 |
| p99 | 104 ms | 87 to 1,078 ms |
| All three killed, until it answers (files in the page cache) | 24 s | 13 to 28 s |

On three 8-core virtual machines, that build held 369,000 receipts a second, probably limited by their tunnels. At 260,000, losing the leader cost at most 1.1 s.

On a busy 32-core Xeon, version 0.2.0 took 6 s for an export, 11 s for a backup, 12 s to refill a wiped replica and 23 s for a restore.

`bench ledger --cluster DIR --rate R` loads a running cluster from any host, through outages of up to five minutes, then audits it.
It prints the longest silence as `gap_ms`. Its accounts,
in region 255, stay for good, so it refuses a ledger in which a real box has earned. An export that has a real box leaves them out.

Real boxes of 0.5.0 made 0.35 receipts a request, with separate sound and two thirds of the viewers live; a simulated crowd that has just joined makes 1. For 2.75 million requests a second, that is 1.9 million receipts with separate sound.

For credit to come within two minutes, a total that is still growing leaves its box 93 to 118 s after its first lease. A fifth export or backup at once cuts off one that has read nothing for 20 s.
