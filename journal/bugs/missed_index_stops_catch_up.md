# One missed index stopped a rewound player

**Found by** a tester of viewing, who read the fix of [a frozen playlist](half_fetched_index_blocks_channel.md). On real processes only the held playlist was seen; the refused segments showed in a unit test.

**How it showed.** The only origin died between a new index and the home's next reload. After 15 s the gateway refused the playlist and every segment, even those on its own disk.

**Cause.** That fix made one time answer two questions: whether the index may still name files, and whether its playlists are worth serving.

**Fix.** The index names files for as long as the home hears of the channel, as in 0.5.0. Only playlists go stale for want of a newer index. That alone would not do, since players stop when their reloads fail. So playlists are also served while a player keeps getting segments over 15 s from their end. A segment that fails does not count, so a home that can fetch nothing still shows its outage.

**Cost.** A player at the edge gets the old playlist while another in its home plays the same channel rewound. A rewound player that pauses for over 15 s is refused its playlist until it gets a segment again. So is one that spends that long on an earlier edition's last segments, since the distance to the end is counted within one edition.

**Test.** `CatchUpOutageTest`.
