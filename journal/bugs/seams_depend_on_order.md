# Seams depended on which playlist was read first

**Found by** random broadcasts.

**How it showed.** `moments=5 subs=1 start@0 restart@2800 absent@3600+600 restart@8000`, and five more stories with a rendition that was away. Its discontinuities or numbers then differed from the others'.

**Cause.** Each playlist was read and taken in turn, so one that returned was placed by what the others had listed a round before.

**Fix.** Local playlists are all read first. Those that go on are taken first, then pictures, the longest first. One that returns at its next number joins a seam that it has missed, and a successor keeps the playlists that have left the ladder.

**Cost.** None. Fetched playlists are still taken as they come.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.
