# A live ladder that changed stopped schedulers, relays and viewers

Also new_rung_stops_schedulers and dropped_rung_stops_relays.

**Found by** a model tester of the core, on real processes.

**How it showed.** A channel gained or lost a rung below its top. One segment that was 0.2 s short was enough, since the publisher then lists its rung apart.
The region's schedulers, the channel's relays and every home that was watching stopped with status 70, on an `ArrayIndexOutOfBoundsException`.
A rung number that was still in range named another track.

**Cause.** A reel was known by its top track alone. Crowds, copies, guests, streams and pools count rungs from the bottom, and were found again by that key
with numbers from another ladder. `Shard.onDatagram` took the first exception for a malformed datagram, and the next tick met the same record with nothing to catch it.
The simulator never changed a ladder.

**Fix.** `Reel.continues` compares all track numbers and whether the title is live, and everything is matched by that and the run. So a changed ladder is a new reel, with its
own crowd, relays, stream and pools. Open requests end on the tracks that they named. Two bounds checks that hid the same mistake went.

- A box drops a relay as soon as its catalogue lacks that ladder, not at the next tidying. The old and the new relay share segments in the cache, so a late drop would take the new one's.
- A `Have` counts rungs by position, between homes whose directories may differ for minutes. If its count differs, the viewer keeps only what it can place, the granted track,
  and doubts its directory. Two ladders of one length cannot be told apart without a new field. That costs tickets that the box turns away, and never wrong bytes.

**Cost.** No format changes. At a change, a channel's relays start again, and up to three segments that were read ahead are fetched twice.

**Tests.** `LadderChangeTest`: 9 of its 10 stories failed before. `ChangingTitlesTest` changes ladders in the simulator, and each node hears of it at another time.
