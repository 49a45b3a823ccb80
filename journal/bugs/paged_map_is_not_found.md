# An automatic stream's old segment was refused for want of its map

**Found by** random broadcasts.

**How it showed.** `moments=12 rungs=1 maps=2 boxes=1 ...`, in `holding.txt`.

**Cause.** The map that its URL names was looked for only in the index's head, and was in a page.

**Fix.** It is also looked for among the playlist's maps.

**Cost.** None. A map that is in a page and has left the playlist is still not found.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.
