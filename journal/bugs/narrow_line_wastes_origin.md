# Behind a full line, an origin's bytes were wasted for good

**Found by** a model tester of the limits.

**How it showed.** Sixty homes played from an origin whose line carried half of what their lowest rung needs. The line stayed full, a fifth of it arrived as whole segments, and 90% of requests were refused. The origin said that it could send 3.9 Gbps.

**Cause.** Every sign of being behind was a queue at the origin. A full line leaves none there: each socket holds one piece, far less than the pacer's burst. So the origin took on everything, all transfers shared the line, and each ended too late.

**Fix.** `FullLine` gives the core a second limit, beside the machine's. It starts when under a third of recent bytes were in transfers that took less than 0.6 s, and over a third in ones that homes abandoned while bytes waited in the socket.
The limit is then 85% of what the line sends, and rises ever faster until transfers are slow again. The core turns the rest away before it reads them, by rank, and shards hear of it with their next poll.

| The case, at twice the line | Whole segments, of the line | Refused |
|---|--:|--:|
| Before, twice | 20% | 90% |
| Before, with the cap set to the line | 69% | 64% |
| The first try | 83% | 59%; half must be |
| As it is now | 79% | 61% |

| In `FullLineTest`'s model, offered | 2 times | 4 times | 8 times |
|---|--:|--:|--:|
| The first try | 89% | 87% | 67% |
| **The limit is at least 65% of what a full line sends** | 94% | 95% | 94% |

The first reading comes when only four transfers have ended, so it was a quarter of the line. The limit then rose for so long that it passed the line at a third a second, and the backlog outlasted the trial.

**Not built.**

- Feeding the same sign to `Capacity`. That rises thirteenfold in 3 s, and homes take 2 s to give up.
- Slow transfers alone as the sign. An audience on thin lines that do carry its rung would be throttled.
- TCP's round trip. A connection that opens behind a standing queue takes that for its least.

**Cost.** Homes' own thin lines give the same sign, if two thirds of an origin's bytes go to such homes and a third are wasted. The origin then takes on less for 8 s, finds that it does not help, and does not try again for a minute.
Transfers that fit a socket's first window never wait in it, so a line that is full of those is not noticed. Only Linux tells what waits. An origin that is short of CPU was not run.

**Tests.** `FullLineTest`, and the case.
