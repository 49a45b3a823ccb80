# Making an unmodified player step down

## Problem

The viewer can fall back to a lower rung, but the gateway may not pass those bytes off under the player's URL, nor start a
200 before it has the segment. So it cannot slow a download to signal a shortage, and on loopback the player's bandwidth
estimate is always far above the ladder.

## Sources read

hls.js 1.4.12 and 1.7.4: `error-controller.ts`, `abr-controller.ts`, and in 1.7.4 `error-helper.ts`.

- A 5xx is retried on the same rung, with growing pauses. A 4xx changes rung at once.
- While no byte has arrived, a slow request is abandoned only when the buffer is nearly empty, because the projection uses
  the old bandwidth estimate. Holding a request back therefore steers too late.
- 1.7.4 keeps away from a rung with any error against it, unless `errorPenaltyExpireMs` is set.

## Options

Both ran in `BrowserTest`: 1 s segments, a 5 s buffer, the upper two of three rungs refused, hls.js 1.4.12.

| Answer for a rung that is short | Lowest rung on screen, from page load | Stalls |
|---|---|---|
| 503 with `Retry-After` | 9.8 s | 1, at 7.4 s |
| 429 with `Retry-After` | 6.6 s, when the buffered top rung ran out | 0 |

A redirect to the lower rung was not tried: an fMP4 segment does not decode with another rung's initialisation segment.

Browsers get the 429, recognised by their `Origin` header. Everything else gets patience and then the 503, since ffmpeg
skips a failed segment whatever the status.

## What failed on a real cluster

The first version closed a rung for a fixed, doubling time, and passed against a fake that refuses at once. On the demo,
with peers off and a cap of 1.8 Mbps, it did not:

- ffmpeg lists a group's audio as a variant of its own. The gateway took that for the lowest rung and answered 429 for the
  lowest picture, which hls.js 1.4.12 treated as fatal. A rung now needs a lower one of the same codecs.
- A real refusal can take the whole deadline. Stepping down two rungs cost 8 s of buffer, and each attempt to climb cost
  4 s more. Now the second failure gets half the time and closes every rung but the lowest, and a climb waits until the
  time that lower rungs take predicts that it would succeed.

At 3.2 Mbps neither version of hls.js then stalled. At 1.8 Mbps both still did (figures in `docs/players.md`): the lowest
rung was refused just after the failed attempts, although it played steadily at that cap when nothing else had been asked
for.

## Why the lowest rung was refused

The guess was that failed attempts at upper rungs had used up the shard's share of the cap. But a log of each segment showed
the lowest rung failing after several had arrived. At 1.8 Mbps its 500 KB take 2.3 s. A shard grants the lowest
rung whenever its share allows, even late in the request, so a 4 s attempt could end with most of a segment verified. The
gateway threw that away, paused, and began again on a share that the lost chunks had drained.

For 30 s after a shortage, one request now gets all of the gateway's 9 s, and keeps its chunks from lease to lease. It is not
done always, because a longer deadline also delays the hedge against a slow peer. Before, three of four runs stalled; after, one of six.

In that one the sound was refused while pictures arrived back to back. Probably it queued behind them at the origin, was dropped
as silent, and used up the home's leases; a script that asked in the same way did not reproduce the refusal. A fetch in a shortage now
gives way to earlier ones for up to 1 s. In the script, pictures then took 3.3 s on average in place of 4.3 s (though it also fetched
fewer sounds), and none of six browser runs stalled. Six runs cannot show that a fault of one in six is gone.

The return to the top rung is slower in the runs without a stall, before the change as well as after. hls.js weights its
bandwidth estimate by how long each load took, so a few slow loads outweigh many instant ones.
