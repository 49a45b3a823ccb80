# When schedulers die, or all restart

Both problems come from [the whole fleet's first run](whole-fleet.md). **Neither is solved at that size.** The flood after a restart has since been [ended on one machine](unanswered-fleets.md).

## The generator was not a home

| It | A real home, and the generator now | Effect on shards |
|---|---|---|
| Asked three times for each pool every 4 s, the third time at a shard without the shelf | Keeps to `Search`'s order, pauses and allowance, shared by its pools | Lighter in a collapse. After a dead shard and one loss, its next try is 2 s later, so more requests count as undecided. |
| Was content with one box | Asks again if it got fewer than four. The generator does so once. | Heavier |
| Never told a box of a restarted shard | Greets its boxes with that news | Heavier: boxes come back sooner, and together |
| Took a dismissal for an order, and reported no relay's level | Stops, and reports it | A dismissed relay asked, was dismissed again, and so on. One local run had 35,000 asks a second where 4,000 were due. The first fleet run had this loop too. |

It is still harder than a home: a first ask is never put off, and none goes to another region or an origin. `undecided` means what it did. `starved_pools` is new, and leaves out runs that were only being asked for ahead.
So figures from before this change cannot be compared with later ones.

## After all restart

We guessed that asks crowd out joins, or that joins are dear. We printed a shard's counters each second, and sampled its stack. This is one of two shards of 63,600 boxes, whose process got two cores of a busy machine.

| Seconds | What it did |
|---|---|
| 0 to 6 | Started. The catalogue of 20,000 titles took 3 s of that. |
| 6 to 8 | Found a full socket. It has no floor of egress for 2 s, and the origin's grant waited in that queue, so it ignored boxes' hellos. |
| 6 to 11 | Drafted its shelf plan, and searched 400 watchers twice for each poll, in code that was not yet compiled. Those were in 16 of 31 samples. It shed every ask. |
| 12 to 17 | Took up to 9,000 joins a second, many of them called by its own first answers, and shed most asks. |

So joins crowd out asks. A shard that is behind now puts off its plan, and watchers are searched only when one can have gone. A third change, since [taken out](#calling-no-boxes-while-behind), had such a shard call no boxes.
The three together brought the time from a shard's start until half of the asks were answered from 10 s to 6, and the most undecided from 21% to 17%. That is one run each, the earlier with the sampler on, and no change was timed alone. With 30,500 boxes they made no difference.

**On the cluster they showed no gain, since the bottleneck there is the machine.** Schedulers were running after 5 to 19 s, with a median of 9. By then each machine was sent about 130,000 datagrams a second, and homes asked seven times as often as usual.
From 15 to 35 s, most of those that we looked at were under 5% idle, with half of their time in the kernel or stolen, and some lost nearly all that came. The tunnel's process runs on the same four cores.
In the traced shard, which lacked these changes, the thread got 0.4 of a core and its queue stood at 0.8 s for 12 s. Boxes repeat a hello after 0.4 s, so it got over two for each join at first. Control's machine was about a tenth busy.
Regions whose schedulers were all up within 10 s were back after 36 to 56 s. The five that were not back at 70 s each had one that took longer.

Left to try, in this order:

- Start sooner, since every second adds 1.5% of all viewers to the flood. The catalogue's pages are parsed one by one, and schedulers have no class archive.
- Have a box that has just been told that it is unknown wait longer between hellos, and stay with its own shard.
- Open a scheduler's port to a part of its homes at a time, in the kernel.

### Calling no boxes while behind

With this change, `RandomTrialTest` failed on seed 289, on two bases: 3 of the last 18 requests were downgraded, where 2 may be. Undoing each of our changes alone showed that only this one alters that run.
It acts in a shard's first 25 s, and the downgrades came 90 s later, so it only led to other draws. That world has a deadline of 3 s, no reading ahead, segments that take 2 s, and a fifth of its boxes faulty. It downgrades 14 of 98 requests with the change, and 13 without.
In all three, a faulty box was among the first sources. We did not trace the viewers' choices further.

We took the change out, since it had no gain of its own on record, and acted in fleets of 36 boxes, which it was not meant for. **The seed passes again because its draws are as before, and not because viewers do better.** Such a world can still fail by chance. All 300 seeds passed without it.

## After a third die

**Boxes take 47 to 53 s to move,** because one asks for an ack only at the first beat that is 37.5 s after it last heard its shard.

| Option | Outcome |
|---|---|
| Ask for an ack after 12 s of silence | Not built. By arithmetic it gives about 27 s, and costs datagrams all the time. |
| From 5 to 35 s after origins miss a shard, answers have viewers tell their boxes to check | Built, and **taken out**. See "Have viewers send a dead shard's boxes to another". |

| Without; with | Median move, s | Undecided after the kill | Scheduler cores a region |
|---|---|---|---|
| One machine, 30,500 boxes, 1% loss | 48; 17 | 102; 98 | 0.36; 0.43 |
| The cluster: 2 regions; 18 | 47; 19 | 0.003%; **0.16%** | 1.71; 2.05 |

One machine showed only the gain. At full size, 260,000 boxes joined two survivors within about 20 s, while those carried half as much again. Fifteen of the 18 regions left over 1,000 requests undecided, where the two without it left 9 and 300.
We had trusted that calling no boxes while behind would pace it. A shelf has a second shard, so a late move costs capacity for a minute, and an early one cost answers.
The two regions without it were also among the seven quickest after the restart. They lacked the restart's changes too, so the run cannot say whether either did harm there, or whether their machines were luckier.

**A fifth to a quarter of asks are repeats, with or without it.** A home asks about once in 40 s and remembers a dead shard for 32, so for the 35 s after the kill about a third of first asks go to one. Those cost the survivors nothing. Under 6% of asks were answered after being given up.

**The mark of no undecided request is missed wherever datagrams are lost.** Without loss, 204,000 boxes on one machine had none, with the earlier generator. With 1%, a home that tries the dead shard and loses its ask to the other waits 2 s for its allowance, and may try the dead one again.
It asks 12 s ahead, so none of those 98 was a run that was needed. We did not loosen the allowance to meet the mark, since it is what protects a shard that is behind.
