# A live event's past: pages, and two starts

## Problem

One index was the window, the handover and the recording. So an event slid at 50,000 segments, a leap dropped its past, and a late MPD never had one. After the end, `Remake` asked the encoder for
everything again. That failed above 120,000 segments, and if its publisher died. `WholeEventTest` was written first: two encoders, random takeovers, cuts, and old or empty disks. All 8 of its first cases failed.

## Where to cut

Only the last was built; the others were set aside by reasoning.

| Option | Why not, or why |
|---|---|
| Each window closes a page of 1,000 entries, and forgets them | The first plan. The publisher's memory would be bounded too. But splicing, dates, keys, promises and periods would each need a rule for entries that are gone. An HLS publisher reads the encoder's whole playlist at every change anyway. |
| Text and files in one page | Every joiner would fetch the checksums of the whole event, which do not deflate. Text packs to a tenth. |
| Files in pages by name, as in a B-tree | Random names would change a page with every segment. |
| **Cut the finished index** | Chosen. `Pager` makes a head and pages of it, and a successor puts them together again. Nothing else in the publisher knows of pages. |

A page stays while all that is in it is still in the index. So a filled segment, a gap or a sliding window needs no rule: what no longer matches falls back into the head, and is cut again when there is enough.

- **Watchers fetch no page.** A new page is text that the gateway has just sent, and the head has its hash. Otherwise a whole audience would ask for one segment at one moment, and stall without it.
- **Joiners get pages from boxes.** Relays keep only a track's newest segments, but boxes copy any whole run behind the edge. So 16 one-byte segments follow each batch of pages. The cores did not change.
- **Origins open no page.** The head lists each page's keys as spans.
- **Each edition stores its pages anew,** at about 15 bytes a segment. No page depends on origins that have just failed, and gateways know pages by hash.
- An index without pages is still format 3, byte for byte.

## Two starts

A playlist may not grow backwards, and VLC stands still at an MPD that does. The first plan had the gateway cut the text for each player. Instead **the publisher writes both texts**: the whole, and a *sequel* for all who joined before
the last change. The sequel is what 0.6.0 gave everyone, which [real players had been tried on](live-programmes.md). The gateway only chooses, by `hearthcast-start`, or by what `Reloaders` remembers of a player that keeps no URL.

A leap now splices as any takeover does, and then adds to all numbers. The time between the last known index and the edge is owed, as a late start's past is: exactly on the same encoder, and by the index's age, rounded up, on another.
A promised name that the programme has had gets a prefix, or it would lead to the other encoder's bytes until it was read.

An MPD's past is listed only once all is read, since each listing makes a new start. A late start's goes into the period that is running, because ffmpeg plays only one. A leap's gets a period of its own, because a rival may have used the old one's names.

## A standing audit

`Mending` first ran at two moments: in a new edition, and after a takeover of one. Readers found five ways round that: an end that came first, a standby that kept the edition, a lost page, a promised name, and an outage of the source.
Each could have had a moment or a rule of its own. Instead it now runs all the time, and asks only one thing: **which keys does the last confirmed index need that no origin in reach has?** It does so every 20 s and a millisecond for each key, at once for a new writer, and before the end.

- **Pages and the head** come from memory. A segment of the edition itself goes back under its own key, so no index or page changes. An earlier edition's takes its old place on its track if nothing has been trimmed, and else the asset track.
- **Names are only a hint.** A file is read if its last step and offset match a lost one's, without tokens, versions or a promise's prefix. Its checksum decides, and its hash where that is known.
- **No file is given up for a failure,** only for a 404 or other bytes. Failed ones come again in a later pass, with the tokens of a later listing. The encoder is asked again only when a further key is missing.
- **"Out of reach" is treated as lost,** which costs an upload and nothing else. The next audit calls it off.
- **A publisher that holds its end back writes an index every two segments,** and a standby that has only an end to add waits for three. Without that, a standby took it for dead after 5.5 s, waited its own 14 s for the same source, and was overtaken in turn. In `LostPastTest` the two had not ended after 40 s.

Rereading the first version found two faults in it, each of which then failed a test. It wrote that index every segment, which also kept off a standby whose encoder ran on. And a map that travels in the index has a number on the index's track, so it was "mended" onto a lost index's key.

Two variants of `WholeEventTest` that are not kept passed 16 stories each: one with calendars up to an hour apart, and one that deletes a quarter of the stored keys before each fault. On real processes, once: four segments that were deleted from both origins came back, and a standby 30 s slow on another encoder recorded all 59 moments, one of them twice.

| Also closed, in `LostPastTest` | How |
|---|---|
| A standby dropped a past that was only out of reach | It asks every keeper, as a running publisher does. That rule had never covered an MPD, for either. It also renews its index every 10 s, and keeps the pages. |
| Ranges on the asset track became gaps at a takeover | The lead said that the index must tell them from a file's rest. It already does: a piece at which a playlist's range or a name begins is no rest. |
| Another encoder's standby left a segment or two out of an event | Found by the test above. It now takes what players have missed, as a plain start does. |
| A takeover slid an event that does not say that it is one | Found by making `HandoverTest` strict. A window of a minute now drops nothing until the new encoder does. |

## How old an index is

That decides how much of another encoder is recorded, and whether a channel counts as abandoned. It was one publisher's calendar less another's: 30 s slow lost 30 s, 30 s fast repeated them, and an hour fast dropped the whole event.

| Option | Why not, or why |
|---|---|
| A standby's own clock since it saw the channel move | A plain start has seen nothing, and old disks bring an index from before. |
| The age of the index's file at an origin | A repair or a restored disk makes it young. |
| Take all that the other encoder lists | It repeats the whole event. |
| **The index notes each keeper's time, and a successor asks them again** | Chosen. Each difference is on one calendar, whatever that says. The median outvotes one that was set meanwhile, and the publishers' calendars break a tie. It rides on the probes, at about 16 bytes a keeper. |

### Taken is not made

A model tester then broke that on real processes. The index was dated when it *took* its newest segment, which may be long after the encoder made it. The spare encoder's part began that much later, and nothing said so.

| The first publisher took its last segment late, since | Left out |
|---|--:|
| The origins were down when its encoder died | 22 s |
| It had died just before its encoder, and was restarted | 26 s |
| Its source was slow, and it died behind | 16 s |

Reading found two more, which `SpareEncoderTest` showed. A standby measured the missed time once, and so lost all the time in which it could not read its own source. And it took ten minutes at most, even of an `EVENT` playlist.
The first fix passed that test and still lost 28 s on real processes, since a playlist is adopted only once its top can be read. So an `Adoption` has its time.

| When a segment was made | Why not, or why |
|---|---|
| Its file's date, or `EXT-X-PROGRAM-DATE-TIME` | Another machine's calendar, and often absent |
| Always the last one's time, plus its duration | An encoder that pauses or drifts would be dated ever earlier, and all that would be repeated |
| **When it was seen to be listed; if nobody was looking, by the durations since the last** | Chosen (`EncoderTime`). The index notes how late it took its newest, and a successor adds that. So it also owes what was held back for late growth. |

## A rerun

The manual promises that a later run with a finished encoder replaces a recording that has gaps, or whose start 0.6.0 dropped. `Remake` was a second kind of publisher for that, with its own patience, and it exited with 0 when it gave up.
It is gone. A rerun is now an ordinary start that lists its edition last, and fails as any start does. It still sends everything again. Mending in place was weighed and not built: it needs a rule for each kind of lack, and a rerun that died would leave the recording without its end.

## Three things that were narrowed

- **A message like ciphertext.** From 4 to 64 KiB, an answer is refused if it fits no whole packets and is also too small for its duration. Either alone would refuse a still picture or an ad in another container. Such answers switch the other rules off only once they are over a fifth of the rendition.
- **A packager that is always late** lost an end with every file. Each file that grows though it had waited now adds a segment to the wait, up to three, or two under an MPD's clock. All rungs wait alike, or the ladder would fall apart. Players are that much later.
- **One steering pathway.** Its server's answers cannot be signed, so the tag is left out with a notice. A steering file in a local package is still published.

## Two tests that failed under load

- **`AutoStreamTest`, a 404.** The test was wrong. A newest file that is older than its playlist by a segment, and older than the file before it, is held back for a quarter of a segment. On a busy machine a second passed between ffmpeg and the playlist, and the test polled only once. It now always has an old file, and polls twice.
- **`WholeEventTest`, a 503.** The gateway was right. Stopping the process for 3 s at a time changed nothing, nor did random jumps of the gateway's clock by up to 25 s between requests. Stopping it for 7 s gave "it did not arrive in time", which promise 2 demands. The test makes thousands of requests, so it meets any such stall. Its player now asks once more after that answer alone, and a failure shows the answer's text. The two sightings had no text, so they may have had another cause.

## Cost

Six rungs of 2 s segments, in one process with the gateway. One run, on a machine at ten times its capacity, so the times are several times too long.

| Segments | Head, packed | Delta | Pages that a joiner fetches | Heap, with the stored segments | Publisher's CPU for an update |
|--:|--:|--:|--:|--:|--:|
| 10,890 | 77 KB | 1.2 KB | None | 37 MB | 0.3 s |
| 49,890 | 104 KB | 1.3 KB | 12 KB | 127 MB | 1.1 s |
| 259,290 | 128 KB | 1.2 KB | 101 KB | 526 MB | 5.7 s |

The gateway sent the last playlist, of 2.2 MB, in 0.15 s. A takeover at that size took 22 s of CPU. At 49,890, 79% of an update went on reading the encoder's playlists, as it did before, and 9% on paging.
Much of that was looking up the same tags and segments again. Keeping them took an update at 30,000 segments from 623 to 433 ms of CPU (one run each, on a loaded machine). Parsing is now 30% and writing the index 23%, so no one change would stop the growth.

## On real processes

Two origins, a late start 200 s in, and then a leap after both origins and the publisher were killed. The machine was as overloaded, and each result is of one or two runs.

- **HLS,** with pages and separate sound. hls.js and ffmpeg played through the leap. New ones, VLC and Shaka Player started at the edge, and hls.js started over and crossed the leap. All four played the recording from its start, and ffmpeg counted all 392 s, once each.
- Shaka Player stood still after any seek in that running event, with or without a leap. It did so with 0.6.0 too. VLC quit while the origins were down. Neither was traced.
- **DASH.** dash.js and Shaka Player played through, and new ones got the period that the leap had passed over. VLC and ffmpeg never left the first period. That is known of ffmpeg; VLC was not tried with 0.6.0.
- The first DASH run found a fault: the leap came while the late start was still being read, and the successor left that out, since it had opened another period. It now compares that period's first segment with its encoder's.
- In a later DASH run, dash.js, Shaka Player and VLC played on while the late start's past was listed, and new ones began at the edge. dash.js and Shaka Player could start over.
- **Pages came from boxes,** after the first joiner's. Ten homes joined 5 s apart, beside six boxes, and each needed six pages. During a join the origins sent six segments and 68 KB, which was first taken for those pages.
  But they send as much for each update with nobody joining, while the boxes sent about 70 KB more. That control ran with a longer deadline for pages, which changed nothing and was dropped. No true crowd was tried.
- A home of 0.6.0 played a new publisher's event until it had pages, and then gave 503.

## What is left

- The publisher's work and memory [still grow a little](sealed-past.md#what-still-grows) with the event, and an MPD without a depth now never slides.
- After a second change of start, those who joined between the two lose the past too. They get it by loading again.
- A script that reloads a bare media playlist through a leap counts as watching, so it gets the past only at the end or after 40 s away.
- If another encoder takes over while a late start's past is being read, a title with an MPD leaves the rest out. [HLS no longer does](bugs/N5_unread_past_lost_at_takeover.md).
- What an encoder no longer lists, and only lost disks had, stays lost unless [a box has it](recall.md).
- In DASH, two encoders' `availabilityStartTime` decide the seam.
- HLS encoders are taken to be equally far from the event. One that had fallen behind before it died, or whose playlist a cache held back, costs the difference. So does a rung that was read more slowly than the others.
- An ended or abandoned channel that lacks a page gives way to a running encoder, and is [salvaged](bugs/page_lost_after_the_end.md) by a finished one.

## Details, as of 0.7.0

**A player keeps the start that it joined with,** by `hearthcast-start` in its URLs. Those who join later, and the recording, also get the past: renumbered, and with what the encoder lists of the time that was passed over.
That time is measured on the origins' clocks, so publishers' calendars need not agree. In DASH, the encoders' own timelines say it.

A long live index keeps its past in **pages**, which never change: 128 KB of a manifest, or the places of 512 segments. Boxes serve them. A player that joins needs those of its
manifest, and one that goes back the others. The publisher keeps an event's past packed: 70 MB at 259,000 segments of HLS, on 0.7.0. It needs 2 KB of heap a segment
for a moment at a takeover or a new edition, and throughout for a sliding window or a title with both HLS and DASH.
