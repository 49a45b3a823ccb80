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
