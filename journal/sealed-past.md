# Sealing an event's past

## Problem

[Pages](pages.md) kept a long event's index small, but the publisher still parsed, held and wrote all of it at every update: 2 KB of heap a segment, and an update that outlasted its segment at some 250,000.

## Options

| Option | Why not, or why |
|---|---|
| Cache each step's result | Tried before: 623 ms to 433. No one step is the cost, and memory stays. |
| Every rule of splicing learns of entries that are gone | The first plan for pages, and still too many rules |
| Keep the past's text as one string | Still megabytes to copy, compare and search at each update |
| **Read the encoder as if it slid, and seal what slides out** | Chosen. Sliding windows were constant already. Whatever is unusual unseals the past, and goes the old way. |

- **`Abridger`** leaves out the start of a playlist's bytes, 256 segments at a time, and puts their keys, map, date, cues and counts in their place. A checksum shows that they have not changed. If they have, as with tokens, it skims them again without parsing.
- **`Splice`** keeps the text of sealed segments. Once a page has been cut from that, only its mark is left. Pages are cut as before, from text that gateways have had, so watchers still fetch none.
- **An MPD** keeps runs of times in place of its older segments.
- **`LiveFiles`** drops the files of a page whose pieces are all sealed, and keeps the packed page. So lost pages are still sent again from memory, and no origin is asked for anything.
- **Unsealing** is for a window that slides after all, a restart of what is no event, a new edition, a past that is read late, and the pages whose segments origins have lost.
- A standby keeps its pages packed, and abridges what it looks at.

Three traps were found by reading. `trim` went by the files in memory, and would have deleted sealed ones. A part's number was counted from the playlist's lines. And with HLS and DASH in one title, one manifest's unsealing would have left the other's names sealed for good, so that origins kept everything.

## Cost

HLS with six rungs, one run each, on a loaded machine. CPU is the thread's, the median of 21 updates. Heap leaves out the model's origins and encoder. DASH was not measured.

| Segments | Before | Now |
|---|---|---|
| 10,926 | 135 ms, 42 MB | 86 ms, 31 MB |
| 49,926 | 657 ms, 120 MB | 233 ms, 35 MB |
| 259,326 | 5.7 s, 526 MB, in [a run](pages.md) before that caching | 343 ms, 70 MB |

That is much flatter, but not constant.

## What still grows

- The encoder's playlists are read and checksummed whole, and the head lists every page.
- A takeover, a leap, a new edition and a late start hold the whole event for a moment, as before.
- Nothing is sealed in a title with two top manifests, or once its window has slid, so a long window costs as much as it is long. Keys, files that grew, periods of under 128 segments and timelines whose durations alternate stay as they were.
- The audit lists every key, though only once in 20 s and a millisecond a key.
