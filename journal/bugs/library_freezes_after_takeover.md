# An application behind the live edge froze after a takeover

**Found by** a model that checked a record of faults against the promises: 5 of 15 library homes stood for 24 to 51 s.

**Cause.** A new edition numbers on, but earlier numbers exist only under the old id. An application that moved to the new id was refused each as `UNAVAILABLE`, and no call said where an edition begins. Gateways go by the index.

**Fix.** `ViewerClient.liveOrder` lists the keys that the programme's newest index offers, from `TitleIndex.keys`. A head names its pages' keys, so as a rule no page is fetched.

| Option | Why not |
|---|---|
| A recipe in the manual, or a call for an edition's first number | A later edition may also fill holes behind the edge, so there is no one boundary. |
| The manifests' order | It has only the window, where the index keeps two minutes more, and needs every page. |
| Sorting by number | A [past that was away](../prologue.md) may have used the same numbers. |
| Sorting by id | Ids can go down after a restore, and a segment that was sent again would come last. |
| Every number between the first and the last | A hole that a dead publisher owed would be the same freeze. |

**A slip.** At first the index came through the public `fetchNewest`, so it counted as played: 512 MB were reported for 502 given.

**The asset track.** A grown file's rest lies there, and so may a lost segment that was sent again. The first version guessed rests from holes in the numbers and from the head's files, so it missed late and paged ones, and every resent segment.
Now such a piece follows the one before it in its playlist, its MPD's times or its file. Only an index with files on that track needs this. Its pages are then fetched once, and parsed at each call; that cost was not measured.
A rest is always listed by its copy on the asset track, unless it leads the next segment.

**Left.** A resent HLS segment has no place once it has left its playlist: [an open bug](../open-bugs.md).

**Tests.** `LibraryTakeoverTest`, on real servers, failed while every key had the newest id. `LiveOrderTest` has pages, standbys and the cases above.
