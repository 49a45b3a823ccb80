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

`Mending` covers what the remake had covered by accident: segments that old or empty disks have lost.
A review found two ways round it, which `LostPastTest` has. An edition whose first index was the end was never mended, so the end now waits for the listing and the mending.
A standby that kept the edition did not finish the job, so it now takes stock whenever earlier editions are listed. It sends to the asset track, since its predecessor may have used or trimmed the old places.

## What stays of `Remake`

No publisher remakes its own event any more, and the three notes and both limits are gone. The class stays for one thing that the manual promises: a later run with a finished encoder replaces a recording that has gaps, or whose start 0.6.0 dropped.
Doing that in place would need a rule for each kind of lack, and still the check that nothing is listed before it is whole.

## Cost

Six rungs of 2 s segments, in one process with the gateway. One run, on a machine at ten times its capacity, so the times are several times too long.

| Segments | Head, packed | Delta | Pages that a joiner fetches | Heap, with the stored segments | Publisher's CPU for an update |
|--:|--:|--:|--:|--:|--:|
| 10,890 | 77 KB | 1.2 KB | None | 37 MB | 0.3 s |
| 49,890 | 104 KB | 1.3 KB | 12 KB | 127 MB | 1.1 s |
| 259,290 | 128 KB | 1.2 KB | 101 KB | 526 MB | 5.7 s |

The gateway sent the last playlist, of 2.2 MB, in 0.15 s. A takeover at that size took 22 s of CPU. At 49,890, 79% of an update went on reading the encoder's playlists, as it did before, and 9% on paging.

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

- The publisher's work and memory still grow with the event, and an MPD without a depth now never slides. Once an update takes longer than a segment, the channel lags and a standby takes over without need.
- After a second change of start, those who joined between the two lose the past too. They get it by loading again.
- A script that reloads a bare media playlist through a leap counts as watching, so it gets the past only at the end or after 40 s away.
- If another encoder takes over while a late start's past is being read, the rest is left out. It was never on air.
- What an encoder no longer lists, and only lost disks had, stays lost.
- A lost page is not sent again in its edition. An ended or abandoned channel that lacks one gives way to a running encoder, but not to a finished one, since the page may only be out of reach.
