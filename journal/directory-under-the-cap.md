# The directory under the cap

**Problem.** Only origins had a limiter. After `popularity` on 20,000 titles, 100 polls a second drew 2,135 Mbps from one scheduler under a cap of 100,
and no metric counted it. Control supplies homes too. An origin's datagrams also passed a small, full cap, by 7% when 1,000 boxes started under 0.8 Mbps.

## Who gets how much

| Option | Outcome |
|---|---|
| New origins use 98% of their share, and schedulers assume the rest | Origins of 0.4.0 use all of theirs, and a scheduler on an old directory would keep an old share. |
| Schedulers borrow from an origin a second at a time | Costs origins nothing while the directory is idle. But it needs a fixed share as well, for when origins are down or old, and it is a second kind of lease. Not built. |
| **Schedulers and control hold shares in `CapSplit`, by the origins' rule** | Chosen. An old origin sees a lower share, keeps to it and confirms it, as it always did. Only then are schedulers granted theirs. |

The part is 2%, which is a guess at "a title's change reaches a pilot within a minute". Under small caps 2% is less than a page in ten seconds,
so it grows to 5%. Below 0.09 Mbps two aims conflict, and revocations win: each scheduler keeps 4 KB/s.

`migrate` must replay an old log to the very shares that origins have, so the room is made by a command of its own, which the leader gives.
A scheduler that leaves the cluster is not waited for: it is usually dead, and each move would otherwise leak a share for good.

## What goes first

A limiter alone makes every reply late, and homes give up after 4 s, so nothing whole arrives. Replies therefore wait in lanes and are refused after 1.5 s.

- Refusing by a forecast of the wait was not enough: other lanes fill after the forecast, and 10 requests of a crowd of 120 timed out. A deadline of 2 s on the first byte left one in a later run.
  The JDK's client repeats a request that is hung up on, so two waits must fit in 4 s.
- Refusals are bytes too. At 100 polls a second they would be the whole share of a 40 Mbps cap, so they have a lane, and beyond it the server hangs up.
- With equal lanes, a live title's look-up under 8 Mbps and 100 stale polls a second took 6.4 s and one 503. With six times the weight, and applied to a poll already under way, it took 1.7 s.
- A home used to take a version only with all its pages, so a revocation waited behind 2.6 MB. It now takes the head at once and the pages in stints, the latest change first.
- Under the least share one page takes longer than the time-out, so a home now times out on silence.

**Not done: taking `popularity` out of homes' pages.** Homes read whether it is above 0 to choose a first rung, servers hash the same pages, and re-signing
them all would itself send every home the catalogue through 0.4.0's schedulers during the upgrade. Nor would it help after a library's upload, which the stints do.

## Datagrams

Taking a greeting's bytes from the limiter only if it has them fails under a full cap, since content takes every token first. So greetings are charged
in debt, within a tenth of the share. They cannot use `charge`: that estimates the overhead of content over the last second's worth of bytes, so an idle
origin, sending only datagrams, would come to tell shards that it had a tenth of its rate.

## Measured

On the wire, with two origins and two schedulers on three busy cores, 2,000 titles, viewers asking for more than the cap, and 100 stale polls a second. One or two runs.

| | Cap, Mbps | Busiest second |
|---|--:|--:|
| Both full | 16 | 15.3 |
| While it is lowered to 8 | 16 | 15.2 |
| After that | 8 | 7.6 |
| While a scheduler is added | 8 | 7.4 |
| Control down, and a scheduler restarted | 8 | 7.4 |

The trial that showed 2,135 Mbps now shows 1.

## Details, as of 0.6.0

While homes of 0.4.0 fetch whole pages, a scheduler is given enough to send one in 2 s, out of half of the origins' part. A full page takes a cap of about 0.12 Mbps for each scheduler.

With 1,000 homes, 20,000 titles and 400 Mbps, a change takes 2 s. Homes of 0.4.0 fetch whole pages, and need 40 s for one title and about an hour for `popularity`.

Polls, catching up, second tries, new homes and what a player waits for
have a queue each, and the last gets at least half of the share.

## Details, as of 0.7.0

| Cap, with two schedulers | The directory gets | Each scheduler |
|---|---|---|
| From 30 Mbps | 2% | 0.84% of the cap |
| 12 to 30 Mbps | 5% to 2% | 32 KB/s |
| 1.5 to 12 Mbps | 5% | 4 to 32 KB/s |
| Less | 11 KB/s, and origins whatever is left | 4 KB/s |

A control replica gets an eighth of what a scheduler does, and at least 1 KB/s. Those least rates hold under any cap, even 0, so that revocations and changes of key
still arrive. A scheduler also keeps to 4 KB/s until the others have made room for it, and after a start until control or most schedulers and ledger replicas vouch for its share.
Answers to homes' reports, and errors, come out of the same share; past it the connection is closed. Only the 400 for what is not HTTP passes no limiter.
The share of a scheduler that is removed or moved stays held until it confirms that, or until `apply --stopped`.

A server sustains 80% of its share and counts headers, but not retransmissions. What a player waits for gets at least half of the share. A request that would wait over 1.5 s gets 503, or no answer if even those are too many. Under a small cap, polls are spaced further apart.
