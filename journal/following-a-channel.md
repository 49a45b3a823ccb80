# Following a channel: the edge from relays, and deltas

**Problem.** Measured on 0.4.0's real boxes: a live viewer asked a shard at every reload, 1.65 times in 4 s where sizing allows 0.10, and with a window of two hours
took 1,450 kbps for playlists. The simulator showed neither, and let an origin refuse any number of bids for nothing.

## The simulator

Seed 1, with relays that pull. Refusals were 0 in all of them.

| | Downgraded per 100,000 | Asks a request | Schedulers' datagrams a request | Most bids a request |
|---|--:|--:|--:|--:|
| `crowd-close`, refused bids charged, no index | 12,727 | 0.65 | 12.0 | 7.6 |
| With an index, and an ask at every reload | 19,364 | 1.91 | 14.7 | 10.4 |
| With an index, and the edge from relays | 18,231 | 0.98 | 13.2 | 9.6 |
| `homes-match`, no index | 3,597 | 0.09 | 3.0 | 9.5 |
| With an index, and the edge from relays | 3,831 | 0.15 | 3.5 | 11.2 |

So a second pool is dear where schedulers are near their limit. A bid's cost, 20 µs on a core for each 1.25 Gbps of the cap, is an estimate and not a measurement.

## The edge

| Option | For | Against |
|---|---|---|
| **The index's own relays tell, and the gateway fetches at a reload** | No new message. Players' phases spread the fetches. | A second pool, and a lease for each index |
| Take the edge from the media's relays | No word needed from the index's | Indexes are not numbered like segments, and still have to be fetched |
| Push signed deltas in datagrams through the media's pool. Not built. | No pool, lease or receipt, so near the least possible. | Those who join still need the whole, from a pool. Worth trying if the second pool's cost matters. |

A claim is never believed, only tried: the edge moves when an index is verified. Three lies remain, and each ends at a shard. A claim that is too high costs 0.4 s.
Silence costs a quarter of a segment and a reload. Real indexes that come ever later show in the publisher's signed time of writing.

## Deltas

Two things differ from [the plan](formats.md). The track is fixed and unlisted, since a listed one could begin only once every home and relay had polled the catalogue.
And a delta has the edits of four segments' time, not one, since there may be an index for each rendition's segment, and a fetch costs more than an edit does.
The edits are of the index's bytes before they are deflated, so a new field needs no new kind of edit. The home pays for that by parsing the whole index each time, as before.

With six rungs, 2 s and two hours, five homes took 16 kbps each, as they did at the start. **Relays of the whole index still take all of it** for as long as they
stay enlisted after a join: just after eight lending homes joined, the mean of 13 was 128 kbps.

## Delay

hls.js in Chromium, with 30 boxes behind routers and relays that pull. Each figure is the mean of four tune-ins, spread evenly over a segment's time. None stalled.

| Behind the encoder | nginx | Hearthcast |
|---|--:|--:|
| Segments of 2 s, of which two in five came partly from the origin | 7.4 s | 7.7 s |
| Segments of 4 s, at first | 14.1 s | 26.5 s |
| The same, once a top playlist ends the lag; all from peers | 14.4 s | 14.7 s |

A playlist lags for a player with buffer to spare, and the next player in that home inherited the lag. It started that much later, so it had buffer to spare too.
The second row also had a busier machine than the third.

Eight scripted players on 2 s segments, with builds running on the same cores, asked 0.37 times in 4 s: 0.12 in the best homes and 0.72 in the worst. With the relays' own asks it was 0.61 for each viewer.

I guessed that the publisher's polling made a segment take a second to be listed. It polls every 10 ms. A third of that second was the rig's origin, which ran without the
optimising compiler, and so without AES instructions. Some of the rest is the measuring script, which does not reload while a paced segment comes.

With all 30 boxes playing on three shared cores, the publisher starved, and wrote an index every 5 to 25 s. Every home then found the channel late, and asked 5 to 6 times in 4 s, asks for boxes included.
The pause between such asks has since been doubled, to half of the time that the channel has stood still.

## Details, as of 0.6.0

A relay's word counts only once the index is verified. A home asks a shard for the edge if a claim is not made good in 0.4 s, if nothing has come for a segment and a quarter,
if indexes come ever longer after they were written, and before it answers 404.

Only an edge that has moved within a segment and a quarter is final, since a scheduler may be cut off together with an origin. For an older one, the home asks up to four more of its
region's schedulers, and one of another region if it may use those. If none knows better and one does not hear every origin, it asks up to four origins. It avoids for 32 s a shard that proves to be behind. An index that has stopped arriving makes way for a newer one.

| Track | Holds |
|---|---|
| 254 | Live, once an index has reached 4 KiB: for each index, a delta that leads to it from any of the last four segments' time. A title with 253 renditions has none. |
