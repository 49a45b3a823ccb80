# Where a publisher cannot tell, it refuses

## The problem

Five known wrong answers had one cause: two histories looked alike, and the publisher or the library took the harmless one. Each had a test that was expected to fail. Two more were seen as an operator would.
Every fix below has a test that was seen to fail without it.

## Tokens that look like words

A value counted as a token only if it looked random, where the source answered 404 without it. Now any value counts without which the file is withheld.
Writing the test showed a second way to withhold a file: status 200 with a page, JSON, text or nothing. All four leaked. A stranger's answer in such a format is now compared with the real one's, which costs one more request in that case only.

| Option for a folder | Why not |
|---|---|
| Ask without it | Every source answers 404 without any of its folders |
| Count every folder | `audio`, `video` and `live` are folders, and ids too |
| **`--secret WORD`** | Chosen. It is matched anywhere, also within longer words and under `--public-urls`. |

**Cost.** An id that is both in a query and in a name needs `--public-urls`.

## Messages that look like ciphertext

| Rule for an answer under 4 KiB, beside four transport streams | Result |
|---|---|
| It must fit whole packets (0.6.0) | Passes one size of whole blocks in twelve, and any size where the segments are all equal |
| Refuse all | Also refuses a last segment of one frame, and silence: ffmpeg puts two seconds of it in 2,632 bytes |
| **It must be large enough for its duration** | Chosen. It needs half the least rate so far, or a sixteenth if it is short. Where the manifest says that there are no pictures, the rate is that of silence. |

**Left.** A longer message; any in MP4, where a still picture takes a few bytes; and one of silence's size in a rendition of sound. Silence in a lone playlist of sound is now refused, since nothing says that it has no pictures.

## Two standbys

Each looked at the catalogue, sent its first window, and listed its edition whatever had the name by then. Now the listing names the edition that it saw, or none, and control checks that as it applies the command.
The loser discards its draft and stands by. A replica of 0.6.0 cannot accept "none", so until all three are upgraded the publisher only looks once more, just before it lists.

Giving both drafts one fingerprint, so that the later takes the earlier over, would have needed no new rule. It was not built: it does not see a plain publisher, and two standbys could rob each other for ever.

## A publisher of 0.4.0

Control made up programmes for it, and its restarts still broke players. Its `Begin` is the only one without the field `nonce`, so the leader refuses that by name, before the log. The made-up programmes are gone.

## Old DASH titles

An index of 0.4.0 lists each segment once, so the library left out those that an MPD repeats or shares.

| Option | Result |
|---|---|
| Move the publisher's reader into the library | Some 1,000 lines in every application, for old titles alone |
| Refuse any MPD whose periods share a template | Tried. It refused two forms that an existing test plays correctly, and they are the usual ones. |
| **Count each period's numbers or times, and refuse only where two may meet** | Chosen. In 60 random MPDs it refused just those that overlap, and played the others as a new edition does. |
| Write a new index over the old edition's segments | Origins keep earlier editions only for live ones |
| **`migrate --titles` writes the package out, and publishes it as any other** | Chosen. It lists the result only if that has every file, and the name still leads to the old edition. |

Playlists that disagree on a track's order had the same wrong answer, and are refused too.

## What stays

**Mirrors hide a run's last segment.** The publisher looked for it after a restart only once it had seen a mirror lag, so a channel's first restart lost it needlessly. Now every fetched restart gets five looks, which delays it by half a second.
If none names it, the source gave the same answers as one whose encoder died before listing it. A guessed name could be a half-written file or an earlier run's, and would be signed.

**A file grows after the next was published.** A track's segments are signed and numbered in order, so its rest has no place among them. Gateways get it from the index. Any wait can be outlasted, and staying one segment behind on every channel would cost all viewers that much delay for sources that break their contract. Nothing was changed.

## Steering among the operator's CDNs

Both pathways were published, and both led to the gateway.

| Option | Why not |
|---|---|
| Leave later pathways at their CDNs | The first would still be lost, and the steering server knows no pathway of ours. Players would leave for bytes that nobody verifies, even in a shortage. |
| **Refuse under `--public-urls`, and say so otherwise** | Chosen. An origin that renews an in-place title's links is exempt. An MPD already loses its steering with a notice. |

## A new edition whose top playlist has another name

The demo's page asked its old URL for a successor, got 404, and looped. It now asks the title's folder. `publish` names the URLs that have stopped working.
