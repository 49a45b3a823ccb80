# Version 0.2.0's schedulers at full scale

The placement benchmark has run twice at Lanternfly's size: 14 million boxes in 18 regions, and 2.75 million decisions a second of
the full mix from other machines, for 55 s, with one scheduler killed. Both runs decided every request, and no grant was wrong. The
scheduler processes used **32 and 41 cores**.

**The latency target is not met reliably.** It is p99.9 within 30 ms. The whole fleet had 25.7 ms in the first run and 67 ms in
the second, which used the later build. The region that lost its scheduler had 37 and 614 ms. The newest build has been run
with one region only, and had 37, 110 and 158 ms after the kill.

## Results

Each region has 777,780 boxes, 152,778 requests a second, eight schedulers of one shard and six generators, each on a virtual machine of
its own (4 AMD EPYC cores, 16 GiB). One more runs control and the origin; it has 8 cores in the largest runs. `net.core.rmem_max` is
32 MiB and the MTU 60,000 bytes, though no datagram exceeds 1,400. No segment bytes move, so nothing is shrunk.

| Regions | Machines | Build | Decided a second | Scheduler cores | p50 | p99.9 | p99.9 after the kill | Undecided | Generator p99.9 | Busiest machines |
|---|---|---|---|---|---|---|---|---|---|---|
| 18 | 253 | `7ea7e7c` | 2,749,999 | 32.2 | 3.0 | 25.7 | 36.6 | 0 | 6.6 | 57%, 51% |
| 18 | 253 | `2a2d9db` | 2,749,999 | 40.8 | 4.4 | 67.1 | 614 | 0 | 13.0 | 64%, 58% |
| 4 | 57 | `fcde29f` | 611,111 | 9.8 | 4.1 | 48.6 | 182 | 0 | 10.7 | 53%, 64% |
| 1 | 15 (A) | `7ea7e7c` | 152,777 | 2.8 | 5.5 | 41.6 | 42.4 | 0 | 7.5 | 50%, 56% |
| 1 | 15 (A) | `2a2d9db` | 152,777 | 2.9 | 5.3 | 77.0 | 79.2 | 0 | 17.4 | 50%, 62% |
| 1 | 15 (B) | `7ea7e7c` | 152,777 | 2.7 | 4.9 | 44.6 | 45.6 | 0 | 6.5 | 57%, 54% |
| 1 | 15 (B) | `2a2d9db` | 152,774 | 3.2 | 5.4 | 720 | 758 | 174 | 14.2 | 62%, 57% |
| 1 | 15 | `fcde29f` | 152,759 | 3.6 | 5.7 | 1,352 | 1,446 | 990 | 18.8 | 65%, 61% |
| 1 | 15 (C) | `fcde29f` | 152,777 | 2.8 | 4.6 | 63.4 | 66.1 | 0 | 6.0 | 58%, 52% |
| 1 | 15 (D) | `fcde29f` | 152,777 | 2.8 | 4.9 | 582 | 617 | 1 | 13.8 | 48%, 54% |
| 1 | 15 (E) | `593edb8` | 152,777 | 2.0 | 5.6 | 111 | 110 | 0 | 41.2 | 47%, 64% |
| 1 | 15 (E) | `2a2d9db` | 152,777 | 2.0 | 4.4 | 86.5 | 88.7 | 0 | 26.3 | 44%, 62% |
| 1 | 15 (E) | `593edb8` | 152,777 | 2.1 | 5.5 | 146 | 158 | 0 | 34.0 | 48%, 62% |
| 1 | 15 (F) | `2a2d9db` | 152,777 | 2.1 | 3.5 | 142 | 146 | 0 | 8.6 | 48%, 47% |
| 1 | 15 (F) | `593edb8` | 152,777 | 2.0 | 3.9 | 36.4 | 36.9 | 0 | 10.5 | 47%, 48% |
| 1 | 15 (F) | `2a2d9db` | 152,777 | 2.0 | 3.8 | 45.3 | 47.0 | 0 | 12.1 | 47%, 46% |

Times are in milliseconds and include the network. "After the kill" is the first region alone, from the kill to the end. "Busiest
machines" are a scheduler's and a generator's, over the whole trial. Runs with the same letter had the same machines. `wrong` was 0 in
all. Nine more runs, of other shapes, are in the [journal](../scale.md).

- **The rate grows in proportion to machines**, since regions share nothing on this path. With the later builds a region cost 2.3
  cores in a run of 18, 2.4 in a run of four, and 2.0 to 3.6 alone, where the kill weighs more. Control's machine was 5 to 8% busy with one
  region and at most 10% with 18. These are offered rates, not limits: without a kill, six schedulers held 275,000 a second for 10 s at p99.9 19.9 ms.
- **Huge pages made no difference here.** `593edb8`, the newest build, asks for them again, which saves about a fifth of the CPU on one
  machine. Taking turns with `2a2d9db` it used the same CPU. Whether these machines grant huge pages was not checked.
- **`7ea7e7c` did better than `2a2d9db` on the same machines**, twice out of twice. Its boxes reported two spent leases in one datagram, which
  saved 15% of what schedulers receive and was removed because it cost refusals on lossy links. The later one also packs its tables more
  tightly, and its generator starts viewers' hedge timers from a usual round trip. Which of the three matters is not known.
- **The machines are part of the tail.** Their traffic goes through tunnels, which take about 1.3 cores of a scheduler's machine and 2 to 3 ms of a
  round trip, and saturate near 160,000 datagrams a second each way. No machine was over 65% busy on average, yet the generator's own
  p99.9 was 6 to 41 ms. Processors differ by up to a factor of two between machines and between runs.
- **Without the tunnels the same region holds.** On eight cores of one Xeon, over loopback and with build `2a2d9db`, it had p99.9 8.1 ms
  after the kill, on 1.5 cores. That is one run.

### A killed scheduler

A viewer that asks the dead shard hedges to the next one after its usual round trip and a margin, which is most of the tail. In all the
runs above, a successor first granted on one of the dead scheduler's boxes after 5.7 to 6.2 s. Half of those boxes had moved after
27 to 28 s, and the last after 43 to 48 s, since [idle boxes are patient](../../docs/protocols.md). In a region of 2,000 boxes that had only just
joined, and so were all patient, the first grant took 18 s.

The successor takes half as many asks again, twice the boxes, and their lists of shelves. If its queue then grows longer than viewers'
hedge timers, most asks are sent twice and win two leases, and the overload spreads round the ring and outlasts its cause. That is
a weakness of the product, and the cause of the figures above 500 ms. With four schedulers a region instead of eight, it left 3 to 5% of
requests undecided. The only remedy so far is [headroom](../../docs/sizing.md).

## Running it

Every host runs the same command with its own index, and nothing coordinates them. They derive the same keys, titles and
timetable from the options, so use a network that you trust, and calendars that agree within a tenth of a second or so.

```sh
hearthcast bench placement --hosts "$HOSTS" --host-index 3 --start-at 1799100000 \
  --regions 18 --schedulers 8 --threads 8 --rate 2750000 --seconds 55 --kill-after 8 > host-3.json

hearthcast bench placement --merge host-*.json      # anywhere, once the files are gathered
```

| Option | Meaning |
|---|---|
| `--hosts` | The first runs control and the origin, the next `--scheduler-hosts` run schedulers, and the rest generate load, equally many for each region. |
| `--start-at` | When the load starts. Leave 60 s for the servers. `late_hosts` counts those that were not ready. |
| `--regions`, `--rate` | Regions share the rate evenly, and do not borrow from each other. |
| `--threads`, `--schedulers` | A region's shards, and the processes that share them. Each process has a host of its own unless `--scheduler-hosts` is less. |
| `--kill-after` | The first region's first scheduler gets SIGKILL so many seconds into the trial, and stays dead. Its boxes need up to 48 s to move. |
| `--generators` | Threads on each generator host; 2 by default. |
| `--base-port` | The first of about 1,100 ports; 12000 by default. |

Without `--hosts`, the same options kill a scheduler on one machine:

```sh
./hearthcast bench placement --threads 4 --schedulers 4 --rate 100000 --seconds 55 --kill-after 5
```

## The generator

It needs Linux. A region's load comes from at least 1,024 sockets, which differ by IP address on one machine and by host and port
on several. They are polled, so no scheduler pays to wake them, and at most four requests leave one together.

| Part | What it does in the full mix |
|---|---|
| Boxes | 5.09 for each request a second. Each runs the product's own `Lending`, so it renews, reports spent leases, answers roll calls, waits out its term and walks the ring as a real one does. Caches are warm, and there are no copies or receipts. |
| Viewers | Each asks for the next segment of its title every 4 s from a fixed socket, and carries reviews as a real one does. It hedges by the product's own route, timer and back-off. It never asks the origin or another region, lowers its rung, or gives up before its deadline. |
| Mishaps | 0.2% of requests are hedged as if a datagram had been lost, and 0.5% of sources go silent and are reported and replaced. |
| Steady state | Every viewer is first made known to every shard, which playing would take minutes to do. Boxes then join over whole renewal intervals, and the load runs for 9 to 21 s unscored. `--cold` cuts this short. |

A decision is a request that got leases for the whole segment at the top rung. Latency counts from when it was due, hedges
included. A request that is not decided by its deadline, or by half a second after the trial, counts as 10 s.
Without `--rate`, the search starts new schedulers after each rate that fails, since an overload lingers.

### What is checked

The viewer checks each grant's seal and mint. It then hands the lease to the box's thread, over the network if that is on another
host. The box checks that the address and term are its own, that it holds the segment, and that a slot is free, whichever
scheduler granted the others. `wrong` counts failures of any of these, during the warm-up too.

A lease that is lost or expires on its way to the box has only its seal and mint checked; `leases_checked_share` counts the others. The
slot is not checked for a lease from another host that its viewer gives up unused or failed, since the next may overtake it. Those are
under 1% of leases, and more in overload.

### Whose stall it was

| Key | Meaning |
|---|---|
| `generator_p999_ms`, `generator_max_ms` | The generator's own delay: how late an ask left, plus the longest that its answer can have lain unread. |
| `scheduler_drops`, `generator_drops` | Datagrams that the kernel dropped at each side's sockets. |
| `repeated_asks`, `short_answers`, `undecided` | Asks after an overdue or short answer; answers with too little; requests without sources. |
| `datagrams_in_per_decision`, `datagrams_out_per_decision` | To and from the schedulers, counted by the generator. |
| `scheduler_cores`, `machines` | The scheduler processes' CPU; how busy each kind of host was, with anything else on it. |
| `kill` | The region that lost a scheduler, from then on: percentiles, and the seconds until a successor first granted on one of the dead one's boxes, and until it knew the shelves of the median and the last. |
| `held` | Whether p99.9 was within 30 ms, in `kill` too. |
