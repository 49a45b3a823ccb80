# Backing off: overloaded shards, and queues that all sources share

Figures are refused / downgraded per 100,000 in the simulator.

## A rush on the shards

**How we knew.** homes-schedulers-fail downgraded 1,228, nearly all just after its warm-up. The series showed why: all viewers start at once, and
80% were being refused for the first 28 s, which no score counts. Each new viewer sent about eight asks. A shard pays for reading an ask as for sending a notice, and
the answer leaves after its notices, so a full queue dropped just the answers.

The trial is a third of homes-calm, scored from its first second for 36 s: 3,600 viewers start in 4 s on shards that can take 9,000 datagrams a second.

| Step, each on top of the last | Refused | Asks a request, at the peak |
|---|--:|--:|
| Before | 8,706 | 10.3 |
| Each unanswered ask waits 0.3 s longer than the last, and three are free, not four; lists halve in 0.1 s, not 0.4; a home makes do with two boxes while a shard is behind | 6,163 | 6.7 |
| Urgent lists shrink to a quarter, not 0.4 | 839 | 5.4 |
| **To a fifth, like all others** | **0** | 4.0 |
| The same without making do | 591 | 5.0 |
| The same with lists that halve in 0.4 s | 2,007 | 5.8 |

homes-schedulers-fail now downgrades 13. I had guessed that urgent asks needed longer lists, and that the homes' manners mattered most. Both were wrong: two boxes for everyone beat four for a few.

**Repeating lost asks quickly** (c14e706) met an old test's mark of 8 to 24 asks in 4 s. It was what stretched the rush from 8 s to 28, so it went for a while. With
short lists it no longer does, and a pool without a first answer asks eight times again. The trial refuses nothing either way, and on shards a quarter slower 7,906 against 8,444. **A tighter allowance for everyone** (an ask in 3 s, two ahead) brought homes-collapse's peak from 6.0 to 4.5, but raised refusals in five of 240 worlds.
The allowance is now tight only while a shard says that it is behind and the origin still serves.

## A queue in front of every source

**How we knew.** `OverloadTest` cuts one shared link to 1/1.2, 1/2 or 1/3 of its usual traffic. Pools failed all 15 cases, and refused up to everything at 1.2 times. Behind
a queue each range looks silent and is moved, and what was abandoned still costs the link. Drills on full machines did the same.

`Jam` takes two signs: boxes that fell silent turn out to be there, or several greetings in a row are slow. The home then takes the lowest rung, and waits for its sources.

| Option | Cases passed | double-storm |
|---|--:|---|
| No jam | 0 | 7.1 / 9,527 |
| Waits and stays low for 8 to 24 s (cfc262d) | 13 | 17.9 / 11,731 |
| Waits only until two ranges come promptly | 11 | 9.7 / 11,874 |
| **That, a little harder to set off, and held for 4 s at first** | 9 | 10.3 / 9,875 |

The strongest form passes most cases, but paused boxes and lost replies set it off, and then a dead source is waited for until the request is refused: 18 of 240 worlds
missed their mark, against 13 without. The last two builds differ in more than the jam. We chose fewer refusals in the worlds that we have.

## Measuring the queue

Six cases still failed, with a queue of 50 ms that drops datagrams or one of 2 s. A trace showed why. Behind the short queue only a fifth of the homes were ever in a jam,
since any "busy" reply reset the count of false alarms, and greetings were a quarter of the load. Behind the long one, homes took 16 s to notice, and then all came back together.

`Delay` now times greetings and bids against the least and the usual jitter. Three slow in a row are a queue, which only lengthens waits. It is a jam if a source falls silent
even so, if it is long and stands for 2 s, or if it exceeds a second. For 30 s afterwards fewer slow trips will do. Refused, in percent, from 12 s after the squeeze begins:

| Demand over capacity | 1.2 | 2 | 3 |
|---|--:|--:|--:|
| The test's limit | 17 | 50 | 67 |
| A queue of 50 ms, before | 13, at 1.8 times capacity | 30 | 57 |
| Now | 0 | 0 | 3 |
| 250 ms, before | 3 | 5 | 12 |
| Now | 0 | 1 | 5 |
| 2 s, before | 22 | 54 | 97 |
| Now | 0 | 27 | 42 |

| What failed | Why |
|---|---|
| Two slow bids in a row as a queue, and one after a jam | At 1% loss a world that downgraded nothing downgraded 2,176 |
| A second of patience, whatever the queue | Where only transfers wait 2 s, no bid lasted long enough to be timed, and 99% were refused. It now doubles. |
| Counting every reply | Greetings that leave together return in order of their luck, so under jitter the last three are always slow. The first seconds of a small rough-storm refused 124 against 26, and 47 once those were left out. |
| Holding a jam for up to 24 s | 6% were still low 28 s after the relief. It is 21 s. |

**Still open.** The first 12 s of a squeeze refuse up to everything, and no request is given up on purpose, so a link too small for the lowest rung is shared by chance.

## Details, as of 0.6.0

When a link that all sources share is short: Replies from all boxes come late, and the viewer waits longer. If sources fall silent even so, or boxes and shards do together, that is a **jam**: it takes the lowest rung, and stops hedging.
