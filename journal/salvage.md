# What is left when a page is lost

## Problem

A page has a quarter of an hour of one track's files, or two hours of one manifest's text. If every keeper lost one while no publisher had it in memory, the whole past was dropped.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Rebuild a page of files from its keys and the manifests' names | Loses nothing, and the page's id would prove it. But it reads 512 segments, about a gigabyte, for their lengths and checksums. |
| Take over at once from the index with holes | Watchers would play on. But a page that is missing for a moment would be dropped for good, and a guessed count would change numbers that players have seen. |
| List its segments as promised, and read them from the encoder | A restarted encoder has other pictures under those names. |
| **Treat it as a [past that is away](prologue.md), and join what is left after 30 s** | Chosen. The join renumbers anyway, and does nothing if the encoder still lists all. |

## The holes

In an MPD every run states its time, so a hole moves nothing. In a playlist each lost segment becomes a gap.
For a lost text, the neighbours' places on their track give the count, and the other segments' mean the duration.

That text may also have changed the key or the map. A key or map that no remaining line names shows that, and segments are then gaps until the next such line. So are those whose vector would follow from a guessed number.

## What is left

- A discontinuity in a lost text is lost with it.
- A recording that loses a page after its end is [salvaged](bugs/page_lost_after_the_end.md) only by a rerun. Until then, a lost text costs its whole manifest.
