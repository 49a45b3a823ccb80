# A long range ends in a dropped connection (narrowed, open)

**Found by** the manual, which knew it, and shown by a model tester of players and boxes.

**How it shows.** A player asks for `bytes=0-` of a file of many segments, and supply ends on the way. The 206 stops short of its length.

**Cause.** HTTP has no way to refuse once the head is sent, and a box cannot verify a whole film before it answers.

**Tried.** A 206 for only the part that is verified, which RFC 9110 allows. Against a small server that answered so, ffmpeg 5.1.9 played 16 s of a 60 s file, logged `Stream ends prematurely` and exited with 0; it never asked for the rest. With the whole range it played all 60 s. That would cut short every healthy play of such a file, so it was not built.

**Tried again,** with ffmpeg 5.1.9 and Chromium 156, against a server that gave a 60 s file of 38 MB in each way.

| Answer | ffmpeg | With `-reconnect 1` | Chromium's own player |
|---|---|---|---|
| Short ranges of 4 MiB, with supply | **5 s** | 60 s | 60 s |
| Whole ranges, with supply | 60 s | 60 s | 60 s |
| A whole range that is dropped halfway, and supply returns | 29 s | 60 s | 60 s |
| No supply past halfway: short ranges | 5 s | 29 s, then the 503 | An error, at the 503 |
| No supply past halfway: whole ranges, dropped | 29 s | 29 s, then the 503 | An error, at the 503 |

A player that asks for the rest after a short range also asks after a drop, and then gets the explicit refusal. One that does not is only harmed by short ranges. So giving them to some players would gain nothing.

**Narrowed.** The gateway gave a started answer less patience than one that had not begun: 1 s if the origins were gone, and 7 s otherwise, against 45 s of redirects. So any restart of a lone origin ended ffmpeg's film.
Waiting in silence would break the 7 s, and `100 Continue` cannot follow a head. But verified bytes can be kept back: six are, and each buys a round. A page's script gets none, since it asks again by itself and may do better on another rung.
With the origin killed and started again 12 s later, a script got all 32 MB with no silence over 6.4 s, where it had got 0.5 MB; and ffmpeg played all 120 s, where it had stopped at 86 s and exited with 0. One run each.

**No fix is possible** for an outage that lasts. An answer that is whole or a refusal needs the whole range in hand before its head, which a box has neither the room nor the 7 s for, or a shorter range than was asked for.
HTTP/1.1 has no later place for a refusal but a trailer, which would cost the `Content-Length`.

**What holds.** Every byte sent is verified, and the player can tell from `Content-Length` that the answer is cut. Asked for the rest, the gateway gives it or refuses. Two tests of long ranges in `GatewayLimitsTest` show both.
