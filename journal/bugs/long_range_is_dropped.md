# A long range ends in a dropped connection (open)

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

**No fix is possible.** An answer that is whole or a refusal needs the whole range in hand before its head, which a box has neither the room nor the 7 s for, or a shorter range than was asked for.
HTTP/1.1 has no later place for a refusal but a trailer, which would cost the `Content-Length`.

**What holds.** Every byte sent is verified, and the player can tell from `Content-Length` that the answer is cut.
