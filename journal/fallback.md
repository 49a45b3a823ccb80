# A way back to the CDN

**Problem.** With no scheduler, a player's first picture took 10 to 37 s even with hand-written failover. The gateway has to send it to the CDN
within a second. It must not do so in a storm, when nine million viewers would arrive at a CDN that was sized for 1% of them.

**What counts as "no scheduler".**

| Option | For | Against |
|---|---|---|
| The core's `NO_SCHEDULER` refusal | Exists | Comes at the deadline, 2 to 4 s. A shard that sheds asks causes it too. |
| A second without any datagram from a shard | No new traffic | A viewer that reads ahead is silent for most of a minute, and shed asks look the same |
| A heartbeat | Knows before the request | 9M viewers, each second, is over three times the whole request rate |
| Greet shards once a fetch has waited 200 ms in silence | Costs nothing while things work, and needs nothing of the core | 0.8 s for the first request, and 0.2 s for each later one |

The last was built; the others were only reasoned about. Three rounds of two greetings fail by chance once in 730 at a loss of a third for
the round trip, and then only until any shard is heard. A round trip over 600 ms also looks like silence.

**Redirect or proxy.** A proxy would count every byte and need no CORS. But the box would stay in the path of the 99% of homes that a pilot leaves out,
and unverified bytes would come from the gateway. So it redirects, and a play whose manifest was redirected is counted as a request, not in bytes.

**Measured** on the demo, on four busy cores, with one run of each. The CDN was a file server on loopback.

| | hls.js 1.4.12 | hls.js 1.7.5 | Shaka 5.3.8, HLS | Shaka, DASH | dash.js 5.2.1 | Chromium's own |
|---|---|---|---|---|---|---|
| First picture with schedulers frozen, s | 1.5 (the first player) | 0.7 | 0.3 | 0.3 | 0.3 | 0.3 |
| Stalls when they freeze in mid-film, s | 0 | 0 | 0 | 0 | 0 | not measured |
| Stalls when the box is killed, s | 0 | 0 | 0 | 0 | 0 | stops |
| Leaves by itself after the cap falls to 0, s | 66 | 60 | 28 | 21 | 55 | never |

On a live stream none of the six stalled when the schedulers froze. The three script players of HLS outlived the box, and those of DASH did not, since
a live MPD has segment names of the gateway's own.

**Wrong guesses.**

- Redundant streams were taken to be harmless. Chromium's own player chose them at once, with a healthy gateway, so it is no longer given them.
- The last row was taken to be a hole that had to stay open, since a player cannot tell a dead box from one that refuses for long. But the box can tell it.
  With content steering, a player keeps the last list of pathways that it was given, and a gateway in a shortage lists only itself. With the cap at 0,
  hls.js 1.4 and 1.7 took nothing from the CDN in 100 s, nor two Shaka players in 60 s. Both hls.js outlived a killed box, and one Shaka of two; the
  other's gateway may have taken a starved start for a shortage. dash.js falls back on any `BaseURL` whatever the list says (read in its source), so DASH
  and unknown players are no longer told. One home's error is better than a storm at the CDN.

**Where the URL lives.** In the catalogue's pages, by edition. The signed head goes to every home on each change, and 20,000 URLs would be 2 MB of it.

**Who counts.** Only homes know what was played. They already poll a scheduler over TCP, paced to 200 a second, so each follows its poll with
a sealed report. That works without UDP, keeps the counts through an outage, and leaves the shards' threads alone. A home can lie, and nobody is paid by it.

## Details, as of 0.7.0

`set --fallback` takes the top manifest, or its folder, to which it adds that name for the titles that origins have. It asks for up to 32 of the URLs. A title's own fallback is kept by its new editions.

A player takes a long refusal for a dead box, so only those that obey HLS content steering are told of the fallback. When the cap or a shortage refuses, they are told within 2 s not to use it. A replaced edition has no fallback, since the CDN may have a later one's files in its folder.

What a scheduler counted just before it died is in the others' `hearthcast_scheduler_played_bytes_heard_total`, and reports that had no answer are in `hearthcast_scheduler_played_bytes_unconfirmed_total`, which makes the upper end of a range.
