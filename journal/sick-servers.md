# Sick is as survivable as dead

**Problem.** A dead origin cost no request, and a slow one up to 4,500 in 100,000, beside idle ones. Three other faults left a home frozen while all servers were well.
The simulator had one origin, and its servers were either whole or gone, so it could show none of this.

## The simulator

It now has several origins, which share the cap by the product's own leases under every policy, and three more events. Random seeds from 1,000,000,000 draw them, and lower seeds give the reports that they gave.
A rival's home keeps to one origin until that is full, silent or slower than the rung plays.

The first sweep made one server of three sick for 80 s, in 26 ways for a scheduler and 32 for an origin, in five small worlds with one seed each.

| Sick | Most refused of 1,200 |
|---|--:|
| A scheduler: late by 0.1 to 1.5 s, losing 2% to 60%, deaf or mute to any side, or stuttering | 0 |
| An origin that is dead, late, deaf or mute | 0 |
| An origin that is lossy, stutters or has a thin line | 34 |

So only origins needed work. The worst are neither the slowest nor the mildest, but those just too alive to count as silent.

## A slow origin

[Homes compared origins](what-homes-see.md#an-origin-that-trickles) over 3 s, and only when a transfer ended. Each lost a request or two before it left, and again at each return.

| Refused of 1,200 by 60 `hls` viewers with no boxes | 0.4 Mbps | 3 Mbps | 30 Mbps | 2% loss | 10% loss |
|---|--:|--:|--:|--:|--:|
| Before | 34 | 32 | 12 | 16 | 17 |
| Read over 0.4 s while it sends, and handed over in mid-segment | 0 | 0 | 0 | 0 | 0 |

The two changes were not measured apart. The old transfer goes on until the new one has begun, so the line is never idle.

**A wrong guess.** I first handed over whenever a home turned from an origin. The simulator showed no cost on lines of 1.5 to 8 Mbps, but `SmallSharesTest` did: 22 bids for 16, the same as
[when that cost real refusals](bugs/thin_line_fetches_twice.md). Now the line must have carried twice as much, or the pace be too low to play the rung at all. The commit before is "Leave a slow origin in the middle of a segment".
That has a price. Thin homes, whose line is not twice a sick origin's pace, were refused 8 of 1,200 at 2% loss, and 1 or none in the other cases.

A short reading takes more hiccups for sickness, so the first stay away is 15 s, and the operator hears only of a relapse. A stall after the first frame counts as a reading of 0: it used to pass for service.
Copies and relays now leave a slow origin too.

**What a drill found.** It first made all three origins thin, to show that the event works, and later one. A third of the requests were then refused to the end: homes remembered that all had crawled,
and blamed their own lines. The simulator agreed, with 29 of 134, and refused none once a reading stopped counting after the line had carried twice as much. The drill was not run again.

On real processes, at a load of 125 on 32 cores, none of 636 requests was refused or downgraded from 20 s into the fault. `status` failed, and the origin's share had moved. One run.

## Sick leaders, on real processes

The simulator's replicas are a model, so one scheduler of two and the leaders of control and the ledger were made sick together for 45 s, under 16 viewers and four boxes. One run each, at a load of about 100. No request was refused or downgraded.

| Fault | Receipts answered | A new home played after | `set` |
|---|--:|--:|---|
| 25% loss each way | 74 | 10 s | Passed in 22 s |
| Stopped for 95% of the time | 101 | 11 s | Passed in 11 s |
| 48 kbps out | 148 | 25 s | Failed, naming the three as silent |
| Nothing can call them, but they can call out | **0** | **Not in 45 s** | **Failed** |

The last is open, and is among the README's known issues. A leader makes the calls to its followers, so they stay loyal. They might refuse a leader that they cannot call, which was not tried.

## Abandoned seeks

| Option | Verdict |
|---|---|
| Let a fetch that nobody waits for go last | It still spends the cap and the boxes' slots on bytes that nobody plays. |
| **End it, and keep its verified chunks** | The viewer did that already for a request that was refused. |
| Take a half close for a hang-up once the same player asks for something else | Two scripts that half-close side by side would lose an answer. |
| **Send `HTTP/1.1` early, a byte at a time** | Every answer begins so. A closed socket answers with a reset, whatever the player. It replaced the list of players that never half-close. |

After ten seeks the segment came in 2.2 s, against 21 s before and 2.0 s from a web server.
In a shortage a fetch outlasts its request by 16 s, so that the next try can join it. It now ends when something else is asked for, once nobody has waited for it for 2 s.
Ending it at once for another segment of its rung would cost a player that fetches two at a time its chunks, between two redirects. That is from reading.

I guessed that such fetches caused the [minute of refusals after an origin returns empty](bugs/new_origins_idle_the_cap.md). A model on the stage did not bear that out: 8 refused with them, and 6 without.
That script held once, with 0 of 240, and a trace had refusals end 12 s after the share moved. Both had the earlier rule. Three more runs, at loads over 90, were refused 5% to 16% before any fault:
origins then sent 20 Mbps of their 23.4, and the viewers need 19.2. So the issue stays open.

## Dead IPv4, and a dead flow

Both are one fault: this way out is dead and another is not. Moving after so many seconds of silence would move every home in an outage of the schedulers, and cost each box its place.
So a home greets one shard by all ways at once, and moves only after three answers by another and none by its own. It went by IPv6 at its first request, and played 3 s after its router was whole.

The pauses before it tries the first way again double up to four minutes, since each try renews a dead flow. A port that `--listen` names is left too, because it was serving nobody.
The choice goes by the shards alone. A home whose flow or family is dead only towards the ledger stays as it is.

## Too many channels

Live uploads took turns, so each channel got too little. They now wait by their edition's id, which needs no state and is the same at all of a channel's keepers.
Two origins shared one core of a busy machine, one run each. Ten channels kept up, and 90 more joined. In the last 20 s none kept up before, and now 18 did, among them eight of the first ten.
Why the other two did not was not traced, and rounds stored fell from 616 to 479, at another load. Publishers' probes still wait in no line, and the [run with 200](bugs/origins_collapse_under_channels.md) was not repeated.
A channel that goes on in a new edition becomes the newest. Publishers of 0.6.0 name no title, and go first.

## Preheating

`--preheat` only watched. Its poll now tells schedulers that it waits, and the wish lapses 10 s after the last, so nothing is stored and none outlives its publisher.
Going first in the queue was not enough, since every box of a small fleet is in the middle of eight other titles. So such a fill replaces the one in hand.
It keeps the lowest rank at origins. On the stage, behind 300 titles and with 2, 5 or 24 boxes, two copies take under 40 s, where one takes 13.
