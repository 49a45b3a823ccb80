# What a gateway may hold, and for whom

## Editions

A player with an old playlist got a new edition's bytes, since both used the same paths.

| Option | Why not |
|---|---|
| Redirect playlists to a path that names the edition | Clients that do not follow, or that resolve against the first URL, break. |
| Remember each player's edition by its address | Several players share one, and a restart forgets. |
| **A query parameter on every local URI** | Chosen. The served playlist is no longer the published bytes. |

A live stream's top playlist gets none, because a stream that is published anew goes on only in the new edition.

## Tokens

The old rule added the token to every URI that did not look absolute, and `{$ks}/k1` does not. Expanding variables would leave
imports, backslashes and white space, which browsers also read as another host. The publisher rewrites every local URI into one
plain form, so only that form now gets a query.

## Memory

A limit on tokens would have left playlists of 12 MB for each request. They are streamed instead, in two passes, the first to count.
On a box with 1 GB, 50 such requests at once took 0.8 s, and so did one of 321 MB.

Closing connections that stop reading would also end paused players. Such a player gives up its segment after 0.5 s if another
request needs the room, and it is fetched again later. With 32 of them on 8 MB segments, a new request took 2.1 s, and the
process peaked at 164 MB.

## The first byte

A 2 MB segment from the origin took 40 ms, against 12 ms at the `baseline` tag. The manual blamed the missing optimising compiler.
That was a small part: medians of 40 requests, on a busy machine, were

| Flags | First byte, ms | Peak resident, MB |
|---|---|---|
| First compiler only | 41, 45 | 103 |
| Both compilers | 36, 35 | 110 |
| The second only for hashes and ciphers | 37, 35 | 108 to 109 |
| That, and a heap that never shrinks below 40 or 48 MB | 15, 16, 13 | 112 |

The collector's log showed why: the heap was shrunk so tightly that every segment's array began with a full collection of about
20 ms. The second compiler stays for ciphers, where it matters more: 2 MB of AES-GCM in 1,200-byte packets takes 33 ms without it and
1.3 ms with it, and SHA-256 11 ms and 1.1 ms.

## The month

A count that is saved after sending cannot hold on a disk that takes no writes, so it is saved before, a step at a time. Trusting only
later months kept a box that boots in 1970 honest, but stuck one that had once seen 2037. Folding the count back when the calendar
retreats would lose it when a stale clock is corrected. So each month seen remembers where it began in one growing total. A
calendar that is wrong by less than a year ahead cannot be told from a box that was off, and gets a fresh month once.

## Details, as of 0.7.0

| Subject | Rule |
|---|---|
| Tokens | A playlist's query is added to its URIs that lead back to the gateway, never to another host's. `CMCD` and `_HLS_` parameters are left out. In a `BaseURL`, ffmpeg and mpv get `;hearthcast;` for each `&`, which they cannot read there. |
| Editions | Those URIs also get `hearthcast-edition`, so a player finishes on its own edition. It has the id and half of the nonce; the id alone will do. Without it, a URL means the newest. A live MPD's segment is also found in its programme's newest edition. |
| Live programmes | A live player reloads under `hearthcast-programme`, and so follows its programme from edition to edition and never gets the next. A top playlist puts it in its URIs, and an MPD in a `Location`. A running media playlist that has no top playlist redirects to its URL with it, unless the request has no `User-Agent`. A rung of a ladder redirects only browsers, ffmpeg, mpv, VLC and GStreamer. |
| Reloads without that parameter | The gateway knows such a player by its address, `User-Agent` and URL, for three segments and 30 s after its last reload. It gets its own programme's end once, or 404 for 5 s if that was replaced before its end, and then the newest. ffmpeg stays at an MPD's end until it is started again. |
| A channel's end | A page's HLS playlist gets the last segment together with the end, as Video.js needs. ffmpeg and mpv get 204 past an MPD's end, which stops them. |

A range starts once 4 MiB of it are verified or 2 s have passed. If a later segment cannot be had, the answer waits 45 s for it,
with a byte every 7 s, unless it is for a page's script. Then the connection is dropped, which is a known issue.

If a running channel's newest playlist cannot be had, the old one is served for 15 s, and its segments still play. After that only a player that is over 15 s behind its end gets it; others wait or get 503, unless the channel has stopped with its origins. A home that cannot reach those serves the old playlist for ten minutes, since players wait out an outage on it, and gives 503 for a name that it does not list. A recording plays on.

## Pauses that did not notice lateness

In the [independent check of 0.7.0](checks-of-0.7.0.md), at a load of 200 to 330 on 32 cores, five requests for a live segment that the publisher had yet to read got their 503 after 7.1 to 9.2 s, where 7 is promised.
The margin grows with the lateness of a request's own waits, and three loops slept without telling it. All now pause through `Patience`, and `ArchitectureTest` forbids any other sleep before an answer.
