# Fewer datagrams for each decision

This is version 0.2.0's design. [runs.md](runs.md) says what has replaced it.

**Problem.** A profile of the full mix put 55% of a shard's CPU in the kernel: about 0.75 µs for each datagram in and 1.6 µs
for each one out, on a Xeon where a whole decision took 8 µs. In `calm` a request cost 2.63 datagrams in and 1.63 out:

| Datagram | For each request |
|---|---|
| The ask and its answer | 1 in, 1 out |
| The box's report of the spent lease, which also renews its term | 1 in |
| An idle box's renewal and its ack | 0.63 in, 0.63 out |

There are five boxes for each request a second, and two thirds of them are rarely chosen on a calm evening. They
renew every 7 s all the same.

## Options

Refusals are per 100,000 in the simulator, on the 5,600-box fleets of [trade-offs.md](trade-offs.md). "Far" has 150 ms
between homes, 2% loss and 3% of pairs unreachable.

| Option | Saves | Costs | Outcome |
|---|---|---|---|
| Patience: idle boxes ask for one ack in four (`e003df8`) | 0.11 in, 0.46 out | Idle boxes leave a dead shard after up to 40 s, not 19 | Kept |
| Two spent reports in one datagram (`a9853e9`) | 0.33 in | Twice the refusals on far links | Removed |
| A plan of two segments (`d502f7a`) | 0.23 in, 0.23 out | Four times the refusals in a sudden loss; a 16 s term | Removed earlier; see [trade-offs.md](trade-offs.md) |
| A 24 s term | Nearly two thirds of idle renewals | Failover and the return from an outage both take 12 s longer | Measured there too, and rejected |
| Long terms for idle boxes only | The same | A restarted box cannot know which kind it pledged, so every box would wait the long one | Not built |
| Idle boxes stop lending until called | About 0.4 in | The fast boxes would carry everything, and a sample would look at three times as many holders | Not built |
| The spent report rides on the viewer's next ask | 1 in | With 16 shards that ask goes elsewhere 15 times in 16, and it comes as the lease expires anyway | Not built |

Twice opentracker's figure is less than one echo for each decision, so only plans can reach it, and only plans of four or more
segments. Those need terms of over 20 s and consecutive segments on one shard, and they are chosen before the shard knows
of a failure. Refusals come before speed, so we stopped at patience.

## Patience

The ack tells an idle box only that its shard is alive. Going without one risks no promise, since the box stays bound for as
long as it has pledged either way. It only delays failover. So we asked which boxes' failover matters: those that the shard was using.
A box already knows that, from the gaps between its leases.

The first version allowed patience in any large shard. In "kill, busier" it downgraded 6,011 against 4,277,
because there the successor does need the idle boxes. Now the shard allows it only while it is lightly loaded, and that case gives 4,487.

Asking for the ack with the *last* trusted renewal, instead of the first untrusted one, also removed a waste that we had not
noticed. A box that had had a lease sent its next renewal without extending, got the ack, and at once had to renew again.

| Mean of twelve seeds | No patience | Patience |
|---|---|---|
| loss | 50.7 | 54.9 |
| far | 9.6 | 10.9 |
| flash | 0.1 | 0.5 |

Single seeds of loss range from 36 to 74 and of far from 5 to 18, and flash is 2 requests against 9. None of the differences is
beyond chance, and we found no mechanism for them, but all three lean the same way.

With a scheduler killed under the placement benchmark, a successor first granted on its boxes after 5.8 s either way. The median
box moved after 33 s in place of 14, and the last after 44 s in place of 22.

## Two reports in one

A box with two slots can keep quiet about a spent lease while the shard knows of another free slot. So that the shard would
not think the box's uplink taken, it presumed the upload finished at its expected time. Renewals in `calm` fell from 1.52 to 1.19 for
each request, and `calm`, `collapse-alone`, loss, flash and slow all came out as before. We merged it.

That was too soon. On a network with a fifth of its pairs unreachable, refusals went from about 105 to 215.

| Try | Refused there |
|---|---|
| Presume 0.4 s later | 178, 186 |
| Presume 0.8 s later | 144, 164 |
| Hold reports back only while under a tenth of transfers fail | 111, mean of four |

The last looked like a cure, but it only switched the feature off in that one scenario. With 3% unreachable it stayed on and refused 22.2
against 11.4, in every one of four seeds. The report is how a shard learns that an upload is slower than it expected, and where
there is little slack that knowledge is what keeps a second viewer off the box. It would have saved about 6% of CPU.

## A successor that cannot keep up

A dead shard's neighbour gets half as many asks again and twice the boxes. If that takes it past a whole core, its queue
outgrows the viewers' hedge timer, every ask is sent twice, and each spare lease costs a report.

We tried the textbook cure (`40fde58`): after 40 ms of backlog, drop asks unread until the queue is short. One run each, with four shards at
70,000 decisions a second each and one killed, on a machine busy with other work:

| | Undecided of 7 million | Datagrams in for each decision |
|---|---|---|
| Answer everything that is read | 96 | 4.0 |
| Shed asks | 4,095,039 | 14.1 |

A viewer that gets no answer walks its whole route and starts again, and a late answer is what stops it. Reading the retries took
the whole shard. A full socket drops them at no cost to it. So the shard answers all that it reads, and [sizing](../docs/sizing.md)
leaves room for a neighbour's failure.

## Details, as of 0.6.0

Heralds pass origins' news on. Each gathers it for up to 25 ms while it is frequent. A shard that has had none for 1 s says so in its `Poll`, and is told directly, as one of 0.4.0 is.
