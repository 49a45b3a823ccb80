# After all schedulers restart: playing before joining

**Problem.** One whole region on machines of four cores was not back 70 s after its schedulers restarted. From 17 to 31 s no ask at all was answered, while the shards took 20,000 joins a second. Asks rose to seven times the usual, and each scheduler's sockets dropped over a million datagrams.

A shard sheds asks that have waited 5 ms, until its socket is empty. It shed nothing else, and a box that comes back costs about five datagrams and its list of shelves. So joins alone kept the queue standing, and every ask was stale.
Yet a tenth of the boxes can answer most asks, and only answers end the flood of asks.

## Options

| Option | Outcome |
|---|---|
| While shedding, ignore hellos and strangers' beats | Not run. A gateway tells a busy shard from a dead one by a hello. |
| **While shedding, ignore strangers' beats and joins** | Kept. Time is then shared between asks and newcomers by what each offers. A box that has joined is always heard, so no work is wasted on one that is half in. |
| **A warned box of a shard of over 360 keeps its turn to beat** | Kept. Hurrying pressed a round of 25 s into about 12, just while the shard's code was cold. Small shards' boxes still hurry. |
| A welcome with each "unknown", which saves the hello | Not built. It saves one datagram in five, but the answer would be longer than the beat. |

Three regions ran side by side, one run each, on machines of four cores.

| | Back after, s | Most undecided | Most asks a second | Half of the boxes back, s |
|---|--:|--:|--:|--:|
| Neither | Not at 70 | 46% | 154,000 | 37 |
| The first | 46 | 25% | 127,000 | 39 |
| Both, with one scheduler's time 30 to 56% stolen | 41 | 17% | 100,000 | 34 |

On a quiet machine, with 16 cores for a whole region and its load, `d2a98ef7` was back after 36 and 27 s. Beside it, a build with the first change and a quicker start took 23 and 20 s.

**What it costs.** A box whose join is put off three times tries another shard, and comes home later. Of the 259,000 boxes whose shard had also been killed before, 225,000 and 242,000 were at some time at another, against 162,000.
After one scheduler of a large region restarts, its boxes come back over 25 s, not about 12. In the two runs with the changes, 3,800 and 2,300 requests were undecided after the kill, against none.
Those machines shed asks before the kill too, when there were no strangers, so we blame their stolen time; that is not shown.

## Starting sooner

A scheduler with 20,000 titles ran after about 3 s on four busy cores, having used 8 s of CPU. A quarter of that time went on the cluster's files, which is mostly loading classes, and two fifths on the catalogue's pages.

| Change | Outcome |
|---|---|
| **An archive of classes in the compact layout,** also for processes that the program starts | 2.7 to 3.0 s against 3.2 to 3.7, in four pairs. It adds 11 MB to the release. |
| **The 2 s without a floor of egress count from when the ports are bound** | They are now mostly over when the shards start. Not timed alone. |
| Parse the pages in parallel | 2.6 to 3.0 s, against 2.5 and 2.6 with the pool switched off. Compilers already keep the other cores busy. Not kept. |
| Keep the optimising compiler from JSON, HTTP and TLS | It had 17 s of work in the first 24, two fifths of it not the shard's. It then had 16, since it compiled their callers and callees instead. Not kept. |
| An AOT cache | 1.6 to 2.2 s. It needs a training run against a cluster in each build, or one that a scheduler makes of itself. Not built. |

On the clusters' machines the first answers still come after 7 or 8 s, which is now the largest piece. The AOT cache is the next thing to try.

## The generator's patience

After a kill, p99.9 was 39 and 148 ms in runs whose schedulers answered within 15 to 30. The rest is how long a viewer waits for the dead shard. The generator went by the mean round trip, where `Search` goes by three times the least for a first ask.
It now does as `Search`, which makes it repeat sooner. So figures after a kill are not quite comparable with earlier ones.

## What is still open

In the run of 18 regions, 11 were back within 40 s, six by 62, and one not at 90. Its machines were sound, and its counters show a slow start: two of its three schedulers read next to nothing in the first quarter of a minute or so, while their machines were 85% busy and dropped 30,000 datagrams a second.
The third then had all the load. Once all read, they were sent 270,000 datagrams a second, against 75,000 in calm, and dropped almost none. That had fallen to 195,000 when the run ended. So it was recovering, late.
We have no profile of those starts. Our guess is that the tunnel, which carries the flood on the same four cores, starved them. Opening the HTTP port only once the shards run, and an AOT cache, are the next things to try.

`restart_outlasts_its_flood` was back after 50 s before these changes, and after 36 and 42 s without the hurry, though the first of those two may have run the build before. With five clusters on six cores it took 101 s, and its control left 1.05% undecided, where 1% may be. Run again on the final code with those cores to themselves, it was back after 35 s, and the control held.
