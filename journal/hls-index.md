# Carrying HLS on a transport that knows only numbered segments

## Problem

Players ask for paths and byte ranges. The cores move segments named by title, track and number. Playlists and
initialisation segments are small, but 2M late joiners fetching them from the origin would use up a cap that is 1.1% of
demand, and control must stay off the path of a request.

## On demand: one index

| Option | Why not |
|---|---|
| Paths in the catalogue | Every home holds the whole catalogue, of 20,000 titles. |
| Rewrite URIs to carry segment keys | Files must play at their own paths, and ranges of one file would need renaming. |
| One segment per playlist, plus a table | Two more fetches before the first frame, and another for each change of rung. |
| **One deflated index, as segment 0 of track 0** | Chosen. |

A two-hour package of three rungs and audio, 7,200 segments, has an index of 55 KB: under 3% of one top-rung segment. The
gateway's first answer for that title took 23 ms, and later playlists 1 ms. That package's names and durations are regular;
irregular ones compress less.

The playlists are kept as lines. The m3u8 library in the toolchain drops ad tags when it writes, and reading needs only a
dozen tags, so it is not used.

## Live: numbered snapshots

Each change publishes a new index on track 0, after the segments that it lists. The question was how a gateway finds the
newest.

| Option | Cost |
|---|---|
| Derive the number from the clock | Breaks when the encoder stalls, and rests on wall clocks. |
| Ask for the next number until refused | A late joiner needs a search. |
| **Ask for a number that cannot exist** | One datagram each way. The refusal carries the live edge. |

On the demo, a reload took 7 to 55 ms, and a client polling every 300 ms saw each segment 0.1 to 0.6 s after ffmpeg wrote
it. Of the 20 segments that it fetched, 19 came from peers.

Schedulers spread only a live track's newest segments. An initialisation segment is as old as the stream, so it would come
from the origin for every joiner. It travels inside each snapshot instead.

Snapshots repeat the whole window. That suits a sliding window, and grows without bound for an `EVENT` playlist. Deltas
would fix it, at the price of a chain of fetches for a joiner. Not built.

## Encoder restarts

A restarted ffmpeg begins again at sequence 0 and overwrites its old files, `init.mp4` and keys included. Passing that on
rewinds or stops players. Names and numbers alone cannot always show it, since a restart within the first window repeats
both. So the publisher compares the hash of the newest segment that the old and new playlists share.

ffmpeg writes `EXT-X-ENDLIST` when it is stopped politely, and players never reload after that. Hence the tag is held back
for a few seconds.

That missed an encoder that restarts on the same opening pictures, whose playlist looks half written. The file's date tells
the two apart. It also took a file that grew after it was listed for a restart, so old bytes followed by more now count as the same
segment. Waiting for every file to settle would delay every stream, so only a packager that has been caught at it is made to wait.

## Keys

Keys lie on a track that the catalogue does not list and schedulers send only to the origin. Sealing them into the index
was rejected: every box has to be able to open it, so they would travel through peers in all but name.

## A wrong guess

RFC 8216 forbids a byte range without an offset after a segment of another file, and the first parser refused it. One of
video.js's ordinary fixtures has one. The gateway serves the whole file, so it is now accepted.
