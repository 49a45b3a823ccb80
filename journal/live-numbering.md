# A live playlist's numbers, through a change of edition

This design lost to [one author of the timeline](live-programmes.md). Its code is in 7f3e2e9b.

## Problem

The audit's `no_reload` was broken in two of the four trials of `tools/two-sites`. After origins crashed in turn, the standby adopted an old index: the media sequence
went from 7 back to 4, and 8 to 12 named other segments. After a healed cut, the losing side's 13 to 18 did too. RFC 8216, 6.2.1, forbids both.

## Options

Only the last was built; the others were set aside by reasoning.

| Option | Why not |
|---|---|
| The standby skips numbers, by the clock | The other side of a cut goes on numbering for as long as the cut lasts, so no skip is enough. |
| The gateway moves the whole new window past the old one | Players get the whole window again, which may be an hour. |
| The gateway keeps the old window before the new segments | Closest to the RFC. But those segments may have died with their origin, and a player that tuned in would start on them. |
| **The gateway lists only the news, numbered on after a discontinuity** | Chosen. |

## The rule

`Numbering` compares the last index that it showed with the first of the next edition. Segments are told apart by checksum, since two encoders use the same names.
If every playlist carries on, they are sent as published. Otherwise each begins at its newest three segments, less any that players had or that precede a discontinuity.
All renditions are decided together, so rungs keep the same numbers. A key without an IV gets the one that the publisher's number implied.

## Result

One run of the audit's `takeovers`, on three cores: every rule held, and all 534 answers were right. The longest waits for a segment were 3.6 s when the publisher died,
2.2 s in the cut, 5.2 s in the crashes, and 26.1 s on the side with neither publisher nor control. No real player has been tried across such a seam.

## What is left

- After a seam the playlist is shorter than the RFC's three target durations for up to two segments, and that home cannot seek back past it, even in an `EVENT` playlist.
- A player may get up to three segments of a time that it has seen from the other encoder.
- The numbers are in memory. They are lost when the gateway restarts, opens eight other editions between two reloads, or is not asked for the channel for five minutes.
- For an MPD, see [known_dash_timeline_rewritten](bugs/known_dash_timeline_rewritten.md).

## Details, as of 0.6.0

When an encoder has run on through an outage longer than its window, players get a discontinuity. A playlist without dates also keeps its old segments for 30 s.
