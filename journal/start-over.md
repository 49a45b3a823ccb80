# Pausing and starting over

**Problem.** Relays keep a channel's newest segments, so five homes that started over took 75 segments of 75 from the origin. And a publisher that started on two hours listed the last 20 segments.

## Who holds the past

| Option | |
|---|---|
| Relays keep more | They keep it in memory, in stripes, and all keep the same. Not built. |
| Shelves | They need a title's length, and fill whether or not anyone rewinds. Not built. |
| **Run copies** | Ordered on demand, as for a title that no shelf has. A spare bit of the key tells a run from the edge in asks, grants and orders, and boxes of 0.4.0 drop what has it. |

On real processes behind routers, with 24 lending boxes, homes played 15 top segments, starting 3 s apart:

| | Segments wholly from peers |
|---|--:|
| Run copies alone, the first five homes | 13 of 75 |
| And reading ahead waits for the copies: the first four homes | 44 of 60 |
| The next four | 59 of 60 |

Run copies alone passed in virtual time, where I looked only at a second viewer two minutes later. The first viewers read 12 segments ahead from the origin before any copy had begun.
The first row had a window of two hours, and the others one of five minutes, so less load. Three requests of the first two rows got 503, on a busy machine; I did not trace them.

## Listing all of a window

| Option | |
|---|---|
| Upload it all, and then start | Two hours of a ladder are 7 GB. The channel would be minutes late, and never start on a thin line. |
| Start at the edge, and lengthen the playlist backwards | RFC 8216 forbids a media sequence number that falls. |
| **List it all at once as gaps, and fill them in** | The window's extent never changes. Taking a gap's tag away is a change that the RFC does not list either, but far from where players are. |

A publisher that started on 3,651 segments of six rungs listed all of them within 8 s. An MPD still loses its past.

## Details, as of 0.6.0

A player 16 segments or more behind the edge is served in runs. The first viewer of such a run has it copied. Boxes keep it until it has been idle for
half an hour, or they restart.
