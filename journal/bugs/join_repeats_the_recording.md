# A join put a recording before itself

**Found by** random broadcasts.

**How it showed.** `moments=9 event=1 start@0 kill@26700 loss@26800`. After a lost page, the finished encoder's event was published anew, and what was left of the first copy was joined before it.

**Cause.** Bytes counted only if the clocks agreed, and a finished encoder's segments seem as new as their publisher. Subtitles went by the clocks alone. A programme's beginning was also worked out without its sealed pages, and an exact overlap was rounded down to a repeat.

**Fix.** A join moves to a gap only if the earlier programme can fill it. Bytes decide if all that both have agrees and one segment of it is nowhere else. Other renditions follow them. An MPD's dates hold if one segment has the same time and checksum in both. The clocks round as at a takeover.

**Cost.** Up to a quarter of a segment of another encoder may be left out at a join.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.
