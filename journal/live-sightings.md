# Sightings beside an origin's hung disk (K45, K67, K115)

One run on real processes, at a load of 230 to 280 on 32 cores: two origins, two homes, and three channels of 2 s segments, each with a standby on another encoder. A preloaded library hung reads and writes of one origin's segments.

| Fault | Longest wait for a segment | Segments | Refused or 404 |
|---|--:|--:|--:|
| One origin is killed and started, each in turn | 2.3 s | 120 | 0 |
| The other's disk hangs for 16 s, 10 s after that one is healthy | 3.8 s | 96 | 0 |
| Two standbys take over while it still hangs | 3.3 s | 53 | 0 |
| Both origins are killed and started | 12.7 s; 15.5 s for an event whose standby had died | 60 | 0 |

So the freeze of 12.5 s, the two 404s and the three refusals did not repeat, and have left the README. Disks that fail with errors were not tried, nor crashes that overlap in turn (K73).
