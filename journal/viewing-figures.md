# Viewing figures: a sample of the present, counted by networks

**Problem.** One home stayed black for 45 s while `explain` said "It is at work" and the dashboard was green. No metric knew a title, a start or a stall.
Real homes cannot be scraped, and in a large fleet each reports only every five minutes. The gateway's half of this, and its trial against three real players, are in 115c91e9's entry of this name.

## Within 30 s, from reports that are five minutes apart

| Option | Verdict |
|---|---|
| Report all that has happened since the last report | Exact, but a change takes five minutes to show in full. Used only for `explain`'s minutes. |
| Report every 15 s | Twenty times the HTTP calls, which are already half of a scheduler's CPU |
| Report at once when in trouble | Work would grow with failure |
| **Report the last 10 s, with the length of time that they stand for** | No new call, and no new byte to any home |

11M viewers over 300 s are 36,700 samples a second, or 509 at each of 72 schedulers. A window of 14 s holds 513,000, one viewer in 21.
A change has filled the samples after 10 s and the window after 24. Control's round, the dashboard's and its page's add 2 s each: 30 s. A grave fault passes the bar long before that.
A title with 200 viewers has nine samples, and needs about five bad ones for an alarm.

A look-up of a title used to put the next poll five minutes off, so no sample would have held a start. It now leaves the due poll where it was. By arithmetic that is an eighth more polls, at one change of title in 20 minutes; that cost was not measured.
A small fleet's playing homes report every 3 s, where they used to report for each segment.

## Who finds the worst

| Option | Verdict |
|---|---|
| Each scheduler gives its 20 busiest titles, as in 115c91e9 | A title with 500 viewers has a third of a sample at each scheduler, and is on no list. |
| Each gives its worst, and readers add them up | A title's bad samples would be counted without its good ones. |
| All samples go to control | 36,700 a second through one leader |
| **Schedulers nominate, and next round all count the nominees** | Exact for what is shown. Control's leader does it, as for [health](what-homes-see.md). |

The worst is not the highest share, which is always some title's one unlucky viewer, nor the highest count, which is the most popular title. It is the least likely by chance, by Chernoff's bound against the fleet's own trouble.
The bar for an alarm is the logarithm of the number of networks, since there are no more cohorts than that.

`RankingTest` with `-Dschedulers=72` models the whole fleet: 200,000 titles, 100 ISPs, and 1% of homes stalling for their own reasons. On three new seeds it raised no alarm while all was well. It then named exactly a title of 500 viewers
that stalled half the time, an ISP of 0.6% that stalled a fifth, and a release of 0.5% that stalled a tenth. No real fleet that large has run.

## Liars

Each figure is a mean of networks' own ratios, each held to what can happen. That alone would give a liar a vote at each of 72 schedulers. Sending every network's vote to control would take over 20 MB a round.
So a scheduler lists a cohort's four worst networks apart, and control counts each once. Any other is no worse than those four, and at most a fifth of that scheduler's votes.
The count of viewers is not by network, or a carrier's NAT would be one viewer. A home counts for eight players at most, and for twice the time since it last spoke. Many ids can still inflate it.

115c91e9 named a title only if five homes had reported it. A demo has one, and a title's name tells of no household, so that rule is gone. What does tell is behind the admin token.

## Time stalled, and not only stalls

A frozen player is one stall and then silence, so by counts the worst home looks nearly well. The gateway now looks twice a second at whether each player is waiting with an empty buffer. That is a level, so any sample shows it.

## The cost to a scheduler

One scheduler's share of the 14M fleet, 152,700 viewers, through the real classes without sockets. Thread CPU, over three passes of 300 s, on a machine with a load of about 200.

| | Before | Now |
|---|--:|--:|
| A report's body | 192 B | 442 B |
| Parsing and checking it | 2.4 to 2.7 µs | 5.5 to 6.1 µs |
| Filing it | | 2.9 to 3.4 µs |
| Answering control, every 2 s | | 27 to 30 ms, 49 KB |
| In all | | 1.7 to 1.9% of a core, off the shards' threads |
| Heap, nearly all for `explain` | | 44 MB |

Control's leader reads 72 such answers a round, 1.8 MB a second. Its CPU was not measured.

## On real processes

Twelve viewing homes, each with a /24 and a line of 3 Mbps, in three ISPs, and two boxes. Players were scripts without CMCD. Each fault stayed while the next was added, and began with a player's start, so no buffer hid it. Two runs.

| Fault | Found by | After |
|---|---|--:|
| None, for 30 s | No complaint; 12 viewers | |
| One home's line at 0.2 Mbps | The dashboard counted one network, `explain --homes` listed it alone, and `--box` pointed at its own line | 9 s, in the second run |
| One ISP's lines at 0.3 Mbps | An alarm that names it | 11 and 12 s |
| A title of 6 Mbps | An alarm that names it | 8 and 10 s |

Then hls.js 1.7.5 played a title of 0.8 Mbps for 49 s, with CMCD. Cells are what its page measured / what `explain` said. One run.

| Line | CMCD | Start, s | Time stalled | Stalls |
|---|---|--:|--:|--:|
| 3 Mbps | Headers | 1.7 / 1.3 | 0 / 0% | 0 / 0 |
| 0.55 Mbps | Query | 9.6 / 9.2 | 59 / 57% | 8 / 2 |

The count misses, as it did before on live: a buffer that never recovers makes one stall. Nothing ranks by it.

**Wrong guess.** I took a cohort to stand out if it had twice the others' trouble. With all three faults at once the others were so bad that the title dropped out of the header. Now a far larger share of troubled networks will do too.
Cohorts overlap, so a title that the bad ISP's homes were watching was named beside it for a while. Nothing here separates the two.

## Before the buffers run dry

An independent trial cut an ISP's lines to 70% of a title's only rung, and nothing showed in 45 s. The figures were true. The box reads 32 s ahead and a player buffers more, so at that rate nobody stalls for minutes. The runs above had begun each fault with a start.

| Sign | Verdict |
|---|---|
| The player's buffer shrinks | It does not until the box's own is spent, and it does at a pause. |
| What the box has read ahead shrinks | It also does, harmlessly, when boxes go and an origin serves just in time. |
| The viewer's estimate of its line | It keeps the best that it has seen, and forgets slowly. |
| **A title has been coming without a pause for 6 s, and more slowly than its lowest rung plays** | It is the share of time that the viewer will stall, so it has the same bar. It is read at the dialer, outside the core. |

An ISP that carries a lower rung but not the top still only ranks, as downgraded.

Nine hls.js 1.7.5 played a title of 0.5 Mbps in nine homes of three ISPs, for 35 s, and then one ISP's lines fell to 0.35 Mbps. One run, at a load of about 90.

| After the cut | That ISP's shortfall | Stalled or refused |
|--:|--:|--:|
| 10 s | 1% | 0 |
| 20 s | 21% | 0 |
| 31 to 51 s | 15 to 33% | 0 |
| 63 s | 41%, and an alarm | 0 |

So it is over the bar of 5% within 20 s, at which `status` and the dashboard's header name an ISP; that sentence was read only at 63 s. The alarm came late since three networks need about 40% of any trouble to be more than chance.
One home of another ISP, on 0.7 Mbps throughout, showed about 12% for a while, and did stall. No other showed any.

The same run gave each query of the Grafana board to a real Prometheus. All were accepted, and all had series but those of starts and of live, of which there were none just then. **No Grafana has loaded the board:** none could be installed for the run.

## "Rejoining"

For three minutes after uploads were switched on, the header said that boxes were rejoining, also when all were dead, and `status` passed. Now it says only what it knows, that none has come back yet, and after 30 s that there are none.

## A small ISP

The alarm [above](#before-the-buffers-run-dry) took 63 s, since Chernoff's bound takes each network's trouble to be all or nothing. A cohort now also raises one if every one of its networks is in trouble, and that is too unlikely by the share of the others that are.
Its bar is twice as high, which takes about six networks in a fleet of 14M, and three of nine if at most one other is in trouble. `RankingTest` shows it at 12% of trouble, which that trial had passed after 20 s. The trial was not run again.
