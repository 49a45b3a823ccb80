# Rejoining after a lost disk

## Problem

Raft counts on a replica remembering its votes and the entries that it acknowledged. Replicas here may return with an
empty, torn or old disk, under the same command line. `StockRatisTest` reproduces the loss on Ratis 3.3.0: one follower
lags, the other loses its disk, the leader dies, and the two survivors elect a leader.

| Disk | Acknowledged | Left afterwards |
|---|---|---|
| Empty | 50 | 0 |
| Old | 50 | 10 |

Ratis has one guard: a candidate that has committed something ignores votes from an empty log. It does nothing for an old
disk, or for a candidate that has committed nothing.

An old disk cannot be detected locally. Any marker, counter or clean-shutdown flag is rolled back with it. So every start
has to be treated as a loss of memory.

## Options

| | New identity on every start | Same identity, with a floor on votes |
|---|---|---|
| Idea | Rejoin as a new member through `setConfiguration` | Learn from both peers what may have been promised, as Viewstamped Replication's recovery does |
| With a quorum running | Two membership changes' worth of log entries, and a catch-up | One question to each peer |
| With none | A second protocol: hold all three still and adopt the best log | The same path |
| With one dead for good | Needs the operator | Needs the operator |
| Needs from Ratis | Its public API | Control over votes, in and out |

Only the second was built. The first has two paths, and the rarer one, which matters most, would be the less tested.
The rule of the second fits in one small class, `Rejoin`. With its floor check removed, three tests in `LostDiskTest` fail and
`ProcessFaultTest` finds acknowledged commands missing.

Control over votes comes from Ratis's pluggable transport. Replacing gRPC with framed calls over TLS sockets also lets a
replica answer its peers on the same port before Ratis has started, which the all-three-restart case needs. Snapshots
move outside Ratis too: a follower that is too far behind stops Ratis, fetches the file and starts again by the ordinary
start-up path, so there is one way to load a snapshot and it is flushed.

The price is that a replica cannot start while another is down. One peer's answer is not enough even if that peer is the
leader: it may have been deposed by the third replica together with the vote that this one has forgotten.

## Found in Ratis's source

| Finding | Answer |
|---|---|
| The stock appenders do not go below what a follower once acknowledged on a heartbeat, so by their code a wiped follower of an idle leader is not refilled. | Own `Appender`. |
| A leader checks that it has a majority only when its event queue has been idle. Cut off and fed 50 commands a second, it still led after 60 s. | Step down after 2 s without an answer. |
| A follower checks an append's term, drops its lock, and then writes. A vote can come between. | One lock around votes and appends. |
| A resent entry that is in memory is acknowledged whether or not it was written. | Compare with the flush index before replying. |
| No directory is flushed after a segment is created or renamed, or after a vote. | Flush in the state machine's `flush` hook and around votes. |
| The leader never commits past its own flush index. | Relied on: a leader's disk holds all that it committed. |

## Wrong guesses

**Writing the snapshot would be what hurts latency.** Deleting the old one was. Measured with a state machine that does
nothing, 64 KiB commands at 70 MB/s on a fixed schedule, and three replicas sharing one virtual disk (ext4, `discard`) on a
32-core machine that had other work:

| Snapshots | p50 | p99 | Worst |
|---|---|---|---|
| Empty | 1.5 ms | 8.3 ms | 33 ms |
| 1.5 GB, old file and log deleted at once | 1.4 ms | 615 ms | 902 ms |
| 1.5 GB, old file overwritten in place, log purged in 64 steps | 2.5 ms | 43 ms | 110 ms |

Writing alone, flushed every 4 MiB, stayed under 20 ms in the second run. At 250 MB/s, with empty snapshots and the log
still deleted at once, 4% of commands were refused as overload.

**One call in flight per follower would do for heartbeats too.** On two busy cores a 4 MiB batch outlasted the election
timeout, and the leader lost its place. Heartbeats now have a connection of their own.

**Matching logs mean matching state.** Not if one replica is founded again from a backup: its log is empty like any old
disk's, and the others' entries would be applied on top of the backup. Snapshots now carry a checksum of the founding
state, and replicas that differ refuse each other's votes and entries.

**A fixed gigabyte of log between snapshots would do.** It suits a full fleet, but a smaller ledger then replays far more
than it holds. With 1M boxes on 2-core machines, after a power cut to all three:

| Snapshot after | Serving again, idle | Serving again, while boxes resend |
|---|---|---|
| 1 GiB of log | 14.5 s | 28 s, 35 s, and not within 34 s |
| Twice the snapshot's size, at least 128 MiB | 8.7 s | 14.3, 16.5 and 20.6 s |

Each row is one run, on separately started machines. Neither lost or doubled a receipt, of 56M each.

## Details, as of 0.6.0

**Power cuts on separate machines.** This was measured before 0.4.0. Three virtual machines (2 AMD EPYC cores, ext4) each ran a ledger and a control replica, near their limit. A fourth, with 4 cores, ran:

    hearthcast bench ledger --cluster DIR --rate 300000 --boxes 1000000 --seconds 170 --threads 3

Power was cut, dropping unflushed writes, to the leader, to a follower, and three times to all three; once a disk was emptied too. The run
shows safety, not speed: receipts waited up to 111 s.

| | |
|---|---|
| Receipts credited | 56,226,961 |
| Balances that differed from what was acknowledged | 0 of 1,000,000 |
| From the leader's cut to the next leader | About 1 s |
| From one replica's start to caught up | 9.3 and 10.0 s |
| From the start of all three to serving | 14.3, 16.5 and 20.6 s; 8.7 s without load |

`StockRatisTest` shows unmodified Ratis losing commands to one empty or old disk;
`LostDiskTest` runs the same story here.

After `recover`, control carries on as after a restore. The term leaps by a billion, which is how the next leader knows.

On every start, a replica:

1. Checks its snapshot and log, and cuts the log back to its last sound entry. If that is before the last one that it acknowledged, the disk
   counts as damaged; anything later is a torn write. It writes the newest file again before it joins, in case its last flush failed.
2. Asks **both** others for their term and last entry. They answer even while starting.
3. Fetches a snapshot if it has none, or the leader's log no longer reaches its own.
4. Joins in the higher term, with its vote spent. Until it has caught up with the further log, it supports no candidate with a
   shorter one, itself included.

Any directory that an entry depends on is flushed with it.

A replica whose full disk is freed rejoins with one peer, since the process remembers what it has promised.

## Blank folders

**Problem.** A tester lost all credit by `recover`, with one disk empty, one as `init` had made it, and the survivor paused. Any snapshot counted as data, so the two
went on in a term a billion ahead, and overwrote the third. `BlankFolderTest` showed the same for two blank folders, and for a damaged log before a group's first snapshot.
It also showed a quieter form: beside a third that answers, two blank folders passed for old disks, so the group went on with no `recover`, and control never learnt that entries might be gone.

| Option | Against |
|---|---|
| Have `init` mark the folder, and the first start remove the mark | A copy of the folder has the mark too. It says no more than the empty log does. |
| Found a group only from three blank folders | A new cluster with one empty disk would wait, and control has no command to found it. |
| **A folder with no entry and no vote is lost, once any replica shows that the group has run** | Three blank or empty disks still pass for a new group. No disk then has anything to lose. |

A replica that merely starts late in a new group is taken for lost too. It is then the only one, since the first leader had the other's vote.

**Wrong guesses.** I first counted a restored folder as unused as well. Two that were restored beside a third that was missed then called themselves lost.
And I first refused `recover` whenever no entry was at hand, which left control no way on when all three logs were gone, though the other servers have its state.
That is allowed once all three answer. A test had it beside a silent third, which is the very loss.

## Slow disks

**Problem.** With 3 s a sync on all three disks, the ledger answered no receipt, and every replica was healthy. A follower syncs twice for a batch, and the leader gave a call up after 3 s.
It then sent the batch again with newer entries, which took as long.

| Option | Against |
|---|---|
| Double the limit after each late call | Some 20 s to adapt, and a partition would raise it too. |
| The follower says that it is still working | A leader of 0.6.0 could not read that. |
| **Wait 32 s for a batch, and hang up as soon as a beat goes unanswered** | A connection that alone is dropped in silence takes 32 s to replace. |

In one run with six boxes and 3 s a sync, the ledger then answered 937 receipts in 60 s, repeats included, and the boxes' backlog stayed near 310. It had risen to 583.
A leader that commits nothing for 16 s is now unhealthy, which covers two followers that are slower still.

## Three blank folders

Within a group, three folders as `init` made them look like a new group. A ledger then began from nothing, and paid again whatever receipts boxes still held. Servers outside it can tell.

| Witness | Verdict |
|---|---|
| Boxes | They can lie, and one could keep a new group down. |
| That the directory has titles, or control has enrolled homes | A ledger that is first started late would be refused. |
| **A mark in the directory, which control's leader sets once a replica has an account** | Every server keeps it, backups have it, and merges never drop it. |

A blank replica now waits for a directory, without which it could serve no box anyway, and counts as lost if the mark is there. `ledger found` overrides that.
Control looks every 5 s, once all its replicas are upgraded. Credit before that, or a directory from before the mark, is not covered.

## An election on slow disks

With 3 s a sync, a vote takes the candidate's two syncs and the voter's two. A call was given up after 3 s, the timeout stopped at 6.4 s, and pre-votes synced too, though they store nothing.

| Step | With the leader cut off or paused |
|---|---|
| Pre-votes do not sync, a vote is awaited for 32 s, and the timeout goes straight to what a late answer took | No leader in 120 s. Ratis interrupts an election's threads when it times out, so the candidate's sync threw, no vote was sent, and no answer came to learn from. |
| **The candidate also learns from its own sync** | Elected after 31 s in term 6, and ready after 46 s. One run. |

A voter now makes no pre-vote for one timeout after it has stored a vote, or it would stand against the replica that it had just elected. The timeout halves every 15 s, so a single slow vote slows failover for up to 90 s.

## A leader that nothing can call

Raft's leader makes every call, so a firewall rule on its inbound ports left it in place, and all clients outside.

| Option | Against |
|---|---|
| It steps down when no client has called for a while | An idle group would hold elections for good. |
| It calls itself | That does not pass the firewall. |
| A follower that cannot call it refuses its entries | One follower's own fault would take a copy away. |
| **Followers call it every 2 s, and complain in their answers to beats** | Chosen. It stands aside only if both do, and each can call the other. |

Promise 4 does not rest on any of this: a leader may step down at any time, and no vote or acknowledgement has changed. The call is a handshake on the Raft port and a connection to the admin port, so it needs no disk.
A ledger leader whose UDP port alone is shut is not noticed this way. It keeps its place: its followers relay, and [boxes name it](what-homes-see.md#one-hidden-replica).

## Details, as of 0.7.0

`/health` gives the state, and for a stuck replica the remedy. `WAITING` has not heard both peers or cannot write, `CATCHING_UP` is loading,
`FOLLOWER` and `LEADER` serve, and `FAILED` could not apply an entry or read a snapshot.

| Failure | What happens | The operator |
|---|---|---|
| The leader can call out, but neither follower can call its Raft or admin port | It stands aside after about 10 s, and says why in its log. | Mend the firewall |
| Calls are slow, as on an overloaded host | Elections wait up to eight times as long, until calls are fast again. | Nothing |
| A disk is full | It rejoins when 16 MiB can be written. One peer is enough for that. | Free space, with no restart |
| A disk hangs | After 4 s without storing an entry it is unhealthy. A leader steps down, unless the other disks are no faster. | Mend the disk |
| Disks are slow | Commits and elections take longer: on 0.7.0, most of a minute for an election at 3 s a sync. After 16 s without a commit, the leader is unhealthy. | Mend the disks |
| Only some were restored | The restored ones take no log from before, and wait while another has one. | Restore the rest, or empty the odd one |
| A disk is from before a restore | No replica can start beside it. | Empty it. If there are two, then run `recover` on one. |

Only the owner of `replica/` can open it.

| In `replica/` | Holds |
|---|---|
| `identity` | Format version, group and index. A replica refuses another's folder. |
| `cluster` | The id of the cluster in which it has run |
| `founding` | After a restore, a random share. The three shares tell this restore from any other. |
| `lock` | Keeps a second process, and a restore, out while the replica runs |
| `snapshot` | The cluster's id and the state as of one entry, with a CRC-32C |
| `snapshot.tmp` | The next snapshot, or the previous one's space |
| `log/` | Ratis's checksummed entries, term and vote |
| `acknowledged` | The index of the last entry that the replica has acknowledged, with a CRC-32C |
| `lost` | Present until a loss is made good |
| `waiting`, `recover` | How `recover` reaches the replica |

An entry is flushed on the leader and one follower before it is acknowledged, and then so is `acknowledged`.

A replica takes a snapshot, beside its work, once the log has grown by twice the last one's size: 128 MiB to 1 GiB for the ledger, 16 MiB for
control, and at most 50,000 entries.

| Limit | Value | Past it |
|---|---|---|
| Silence from a peer | 3 s, or 32 s for a batch while beats are answered | Dialled again |
| Connections | 64 in a handshake, 32 after it | The oldest is dropped |
| Log in memory | About 112 MiB | Read from disk |

- An 8 MiB batch must cross in 3 s, so links need 25 Mbit/s.
- The leader keeps its log for a follower that has fetched its snapshot, until that one has caught up or stood still for 30 minutes.
  It stops sooner if its disk has no room for another snapshot and log, and the follower then starts again.

    mvn test -Dtest=ProcessFaultTest -Dreplica.seed=2 -Dreplica.rounds=6

This puts real processes under load through a 62 s pause, bad disks, kills, failing writes and a cut-off leader, then checks that each
acknowledged command is in the log once, at its place.
