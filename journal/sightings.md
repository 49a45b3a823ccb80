# Sightings that no test shows

The [known issues](../README.md#known-issues) list the open bugs that a test shows. These have none.

Each of these was seen once, and not traced or repeated. [The leads](leads.md#without-a-verdict) have most of them.

| What happened | When |
|---|---|
| `status` called servers down after 4 s, twice, though they were probably healthy | It was short of CPU itself, in [the upgrade's audit](release-0.7.0.md) |
| Two rungs had one discontinuity at different numbers | A publisher was killed between their segments, and its successor was on another encoder |
| Parts reached players up to 29 s late | Sites were cut off from the other servers, among other faults |
| dash.js froze until it was reloaded | Its box was away for a whole window while a publisher on another encoder took over |
| hls.js stalled for 12 and 21 s of its first 45, against 7 and 15 s with 0.4.0 | It tuned in to a live ladder with peers off, and a cap of 4 Mbps for two viewers |
| VLC stalled for up to 4 s in 30, and not from a web server | It played from boxes, on a line of 1.2 times the bitrate |
| Shaka Player took 22 to 25 s to return to the top rung | A shortage had ended |
| Shaka Player's HLS stalled for 4 to 6 s | A standby on another encoder took over, and could not reach every origin |
| dash.js stopped on a live channel | Its numbers leapt, after an origin came back empty |
| Four live requests of 7,016 were refused | Origins and publishers of 0.4.0 and of this release were mixed |
| Three requests got 503 | The first homes started a live channel over |
| Ten segments got 503, which 0.6.0 played | The origin was dead, and the title had not been preheated |
| A bad ISP did not show in the viewing figures within 45 s | One trial, in which buffers may not have run dry |
| A box lent 42% of its line | Its router ran CoDel, and its host was overloaded |
| An automatic stream gave 22 s of 60 on its lowest rung, with nothing short | Its box had just started, on an overloaded host |

Others took a full machine or a very large fleet, and [their entries](known-lists.md) say what was tried. On overloaded hosts, the library has ended
requests up to 0.5 s late, a channel has frozen for 11 s while origins crashed in turn, homes have been refused in a mass start and for a minute after a fault,
and an upgrade has fetched 9% of a title from origins again. Calm drills [downgrade more](earlier-figures.md#drills) than their target.

## Details, as of 0.6.0

These were measured with most of 0.4.0's fixes.

| Case | Result |
|---|---|
| A gateway that is starved of CPU | At a load of 300 on 32 cores, 2 of 72 requests were silent for up to 7.5 s, against 7. On a calm machine the audit's slowest answer took 6.7 s. |
| Origins that crash in turn, on a busy machine | A live channel has frozen for 11 s, against 8, much of it while the only origin left was starting. On a calm one it took 5.7 s. |
| Boxes that have just restarted, on a busy machine | Their first uploads stall for about 0.4 s, and a viewer may take three segments from an origin. That can break the upgrade audit's limit of 5% of a title: it has measured up to 9%, and held on a calm machine. |
| A shared link that is suddenly overloaded | More than the excess is refused for about 12 s, and for 30 s behind a queue of seconds |

**`opening-night` takes more from origins than 0.7.0 did:** 4.2% of the bytes for 3.4 on the README's three seeds, with 100 downgraded for 67. The seeds range from 3.8 to 4.8%. It is not traced.
