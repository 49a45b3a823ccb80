# Hedging: when to ask for a second source

This is version 0.2.0's design. [runs.md](runs.md) says what has replaced it.

## The problem

On a calm evening about 0.5% of uploads stall, break or are corrupt, and 3% of boxes are far slower than they claim. The
mark is one refusal in 100,000, and the origin can carry only 1% of the bytes.

## Sources read

- gRPC's proposal A6. A hedge repeats the whole call after a fixed delay, goes to a different backend, and is throttled
  by tokens that successes earn; the server can push back with a delay. A call is committed once headers arrive, so it does
  nothing for a body that stalls, which is our common case. We took the avoid list, the earned tokens and the pushback.
- The SRE book's "Handling Overload", in excerpt: when most backends are overloaded, retrying is the wrong answer. We
  knew this and still had to relearn it, below.

## Options

| Option | Result |
|---|---|
| No hedge: wait for the lease to end | The `no-hedging` policy; figures in `docs/storms.md` |
| Start again from the origin after a timeout | The `fastest-first` rival; figures in `lab/docs/baselines.md` |
| Several sources from the start | In `trade-offs.md` |
| Project progress, and ask for only the chunks that will be missing | **Chosen.** Calm: no refusal in 1.2M requests, 0.01% of bytes wasted, 1.007 asks a request |

The first ask, a hedge and a retry are one step in the code: work out the missing chunks, ask for them. Every segment has
32 chunks whatever its size, so the state is one int and a range can be named before any manifest has arrived. A late
source is not raced on the same bytes. It keeps the head of its range and the helper takes the tail, which is why the
waste is so low.

The ask itself is hedged by time, since it is one packet: after the smoothed round trip plus a bounded spread, about 13 ms
at an 8 ms round trip. That gives a p99.9 of 21 ms at 0.1% loss.

## Wrong guesses

**That a budget on racing was enough.** Only hedges against a late source drew on the shard's budget; a retry after silence
was free. In a drill on a saturated machine, a few slow seconds at the start became 55 s of 90% refusals. Every transfer
looked silent, was dropped and was retried, which made five times the transfers and twenty times the asks, and every box
lost its reputation. Three changes ended it: retries draw on the budget too, a viewer's patience grows with each silence,
and a complaint sticks less when most reviews are complaints. In the simulator, 5 s with every uplink at 1% is now followed
by no refusals.

**That slowness is the source's fault.** With a 6 Mbps downlink, viewers hedged against themselves and blamed good boxes:
112 refused and 7,767 downgraded per 100,000, at 6.7 asks a request. Once a home recognises that several sources together
give no more than one did, it is 0 and about 200, at 1.06 asks. At 3 Mbps, refusals went from 4,000 to 0.

**That the budget should be earned by the request.** On a fleet of 2 Mbps boxes each request has four sources, and four
chances to fail. It is now earned by the lease.

## Still weak

With 150 ms between homes, 2% loss and a fifth of all pairs unreachable, about 100 in 100,000 are refused: each silent
connect costs half a second, and patience makes the fourth one dearer. The first version, with a fixed short timeout,
refused 28 there. We kept the patience, because the failure that it prevents is far worse.

## A chunk that two origins sent

The [independent check of 0.7.0](checks-of-0.7.0.md) found 4 fetches in 6,507 with more bytes from the origin than they had in all: a hedge had had two origins send the same chunks. The home then reported a negative count from peers,
and its scheduler refused the whole report, again and again. In that run 31 of 590 MB that were played went uncounted. A chunk now counts once, and never more than the segment.
