# A listed URL is answered from its name and what is published

## The problem

Ten cases of 0.7.0 had a gateway list a URL, and then answer it with 404, 204 or another run's initialisation. Most took plain use.
A part's name has a track, a segment and a place. Its bytes were found through three memories: the indexes that this gateway had happened to read,
the one rung that it had followed, and the names that it had put into MPDs. Whenever they failed, the answer was 404. A segment's map was looked up
in three ways, of which one read pages, and none knew that an MPD has other names for the same bytes.

In 400 random broadcasts, 10 failed first on a listed part's 404, 3 on an older part's, and 1 on a part's map. With this change those were 1, 0 and 0.

## What a part's name means

| Option | Why not |
|---|---|
| Put the number, offset and length in the name | A hint needs its final name before its length is known, or even its number, since fillers may come first. A playlist may list a rung by the lowest one's parts, and then knows no offset. |
| Put an automatic stream's rung in the name | Part 0 is hinted before the rung is chosen. A player that had it from one process, and part 1's name from the next, would still get two rungs. |
| Fetch an older index, of which origins keep 64 | No name says which. None states a segment that was not confirmed. |
| State more segments in `TrackParts` | Gateways of 0.7.0 would list them all. It is left out when parts pause and at the end, which is when players fall behind. |
| **A second note, `PartRecord`** | Chosen. Names stay as they were, and 0.7.0 passes the note over. |

The publisher builds the records from the very parts that it sends, so they need no knowledge of why a segment went wrong. One that was not confirmed has a checksum for each part.
The gateway cuts a part from the segment, or from the remnant that was listed in its place, only if those agree. The place after the last part was hinted at, and means the segment's rest.
A successor reads its predecessor's last parts from the origins in the background: doing that as it adopts would add up to 150 ms a track to every takeover.

Records are kept for two minutes, as long as a segment stays after the shortest playlist. With 2 s segments of four parts that is about 4 kB of text a track before packing, by arithmetic.
A large index travels as deltas. A gateway keeps the records that it has read, which can only turn a 503 into a 200.

**404 needs proof:** a record without that place, on the rung and on the lowest; a segment that has left the index with the one before it; or a number more than two segments beyond an index that a shard has confirmed.
All else is 503, and at once where waiting could change nothing.

## A growing DASH segment

Its name is the one that follows its timeline's last, so the MPD in the index identifies it. `Contents.brink` has the names at which timelines break off. At the end of the last period, such a name is sent in chunks,
or waited for if the request has a range, is `HEAD` or is HTTP/1.0. Anywhere else it was abandoned, and gets 204. ffmpeg guesses the next name and is shown no growing segment, so it still gets 404.

## Maps

`Lookup` gives a segment's names, piece and map, from the head or pages, by a playlist or else by an MPD's period. A part has the map of the segment before, unless its own was confirmed: after a restart, its number is the next run's.

A segment stays two minutes after its playlist has stopped pairing it with a map. 0.7.0 guessed the playlist's oldest map, or used the last playlist that it had sent. The guess is wrong if the window now begins with an advert.
A live URL that brings its initialisation now has a tag of the map's name, which costs 9 characters a line. Without one, the map is taken only if the index has no other that it could be.

## What has to be remembered

An automatic stream's second part must be on the rung of its first. That is a fact about a player's decoder, and nothing published has it. `GivenRungs` keeps it for the process, and no longer with an index that browsing can push out.
For a segment that began before the process did, a part without an initialisation gets 503 until one with it has been sent.

- Sending the initialisation again has browsers drop pictures up to the next key frame, and gives one URL two bodies.
- Assuming the stream's own rung is nearly always right, and otherwise feeds a decoder another rung's pictures.
- A file of the choices costs a write for every segment of a shortage, and is wrong after a lost disk.

## What still gets 503

- That rest of one segment, after a box's restart.
- A part more than two minutes old, at a gateway that read no index with its record.
- The parts of the one segment in which an edition was replaced, once origins have forgotten them after 40 s. The old edition's last index has no record of it, and the new edition's numbers need not mean the same.
- An automatic stream's first part, if its segment has left the playlist and the index has several maps that it may have had.

## Wrong guesses

- That the names had to change. Every form that carried more broke the hint.
- That the gateway's own view of a growing segment could go. A successor's record may come an index after the segment, and a player at the edge needs the rest at once. So the parts that came serve as a record until then, under the same checksums.
