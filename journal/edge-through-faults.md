# Players at the edge, through restarts and takeovers

**Problem.** Low-latency DASH was behind a switch: a name could get two contents, dash.js froze after four of six restarts, and Shaka Player stood for 20 s after a takeover on another encoder.
On HLS both players stalled at any takeover, and stayed that much later.

Runs are of `tools/low-latency`'s source and page, with four boxes and a home for each player, on eight shared cores at loads of 65 to 150. Each figure is one run. The page now logs its position and its buffered ranges, and those showed every cause below.

## One name, one content

| Option | Verdict |
|---|---|
| The publisher stores the chunks that it sent, in place of the file | A bad part enters the recording, and a successor would have to do the same from parts that origins forget. Not built. |
| **The answer ends only once the index confirms it** | If the index states just the parts that were sent, nothing is fetched. Otherwise the file is, and the answer gets its rest or is dropped. |

It had been set aside as costing each segment's end a wait. That was wrong: no MPD names the next segment before that same index.

At a fallback, a gateway without an index could not tell an automatic stream's name from a published one like it. Its playlists now say so in the query. An initialisation counts from its first byte, and one that breaks off leaves the player's decoder unknown, so its next segment is refused.
Ending each lower segment with the top's initialisation would need no state at all, but changes bytes that the manual promises.

## DASH

| Symptom | Cause | Change | After it |
|---|---|---|---|
| dash.js froze for good, one of two at the first restart | Dry before a hole of under 1.5 s, it seeks to the next period. The browser holds the seek at the buffer's end, and dash.js looks at a seek that hangs only within 0.3 s of the period's end. | A period before any hole has a duration. | No such freeze in 5 restarts of two players |
| Shaka Player stood for over 10 s on another encoder | The gateway took a segment for abandoned by its own edition's numbers, and adopted pieces have none. Each retry got the same parts, and a drop after 6 s. | It goes by the name: a later segment or period is listed. | 3.8, 5.4 and 1.0 s |
| dash.js's picture froze for 11 to 14 s, three of six on another encoder | The unfinished segment left a hole of 0.05 or 0.19 s. The sound ran on over it, so there was no gap left to jump. Why the sound did so is not known. | The publisher puts a run off by up to 0.6 s, so that the hole is none or large. | None of six; 2.0 to 4.8 s |
| Shaka Player stayed 7 s behind | It counts `Latency@max` from where it should play, so twice the delay meant three times. | Pages get 0.2 s, and a rate of 1.1. | 3.6 to 4.1 s after 18 s; dash.js 5.1 to 5.7 s, and 3.5 s after 38 |

The first guess for dash.js had been the segment that an MPD named and the encoder never finished. That is the third row's cause, and not the first's.
A `Latency@target` for dash.js alone, to make it seek, was set aside: it would seek into the hole during the outage.

## HLS

**Shaka Player stood for 21 s** when a slow publisher withdrew its parts. It keeps a segment that it has seen growing until a playlist lists that whole *with* its parts, or with another duration.
So the gateway now goes on listing the parts that it showed, and the rest as one more, though no index states them. That part may be longer than the target, which Apple's players may mind.

**The takeover.** A standby waited 1.25 segments from the last index, and a quarter more. A player has about 2 s. It now watches the smallest track's parts, gets ready when 1.5 are missing, and takes over at 2.5, if it has the whole segment from the same encoder.

| Killed 1.2 s into a segment | Stood still by the standby's count | hls.js stalled | Shaka Player |
|---|--:|--:|--:|
| Before | 3.1 s | 2.0 s | 1.4 s |
| By parts; a plain reload is held, and a segment keeps its parts | 2.3 to 2.4 s | 1.4; 1.0 s | 1.8; 0.4 s |
| It gets ready beforehand, and the rig's JVMs have both compilers | 1.8 s | 0.2 s | None |

The last row's two changes were not measured apart. With one compiler a segment's upload took 0.4 to 0.9 s, so the first two rows overstate.
Killed just after a segment's end, they still stall: 2.4 s for Shaka Player, and 9 s for hls.js, of which 6 were a wait for a part that relays had dropped. Such a part is now cut from its segment after 0.3 s.

**Far behind, Shaka Player got 404 for hundreds of parts.** An automatic stream's old segment that nobody had followed had no known rung, so only its first part was served. And after a takeover no adopted segment was found to cut a part from. Each has a test; neither was run again with the player.

**Five minutes** of `tools/low-latency/run hls` were tried twice on this build, and neither met the mark. In the first, at a load of 113, homes that had just booted started 5.9 and 6.2 s behind, and nginx's players 2.9 and 3.1 s.
The second started at 2.45 and 2.6 s, beside 2.5 and 1.8 s, and did not stall for 170 s. Then a run of tests on the same cores starved everything: the publisher's requests to its source timed out, both homes stood for 13 s, and nginx's players for 1.3 s.

**Not built.** A standby that takes over in mid-segment, and publishes that segment's parts again, would serve that case too. It has about 1.7 s for noticing, adopting, an index and the relays, and a gateway would have to splice two publishers' parts.
Half a second more hold-back would cost every viewer that, and put slow starts over 3.5 s. Neither player catches up on HLS by default, and no playlist can make it.

**The price.** A publisher that is silent for 1.25 s loses its place, where it had 3 s. So can one whose segment has no parts and takes over 0.25 s to upload. It then stands by in turn.

A last run of five minutes, at a load of 15 to 29, met the mark for HLS: hls.js was at most 2.55 s behind and Shaka Player 2.67, against 2.11 and 1.57 from nginx, with no stall through a takeover.
An earlier build had 2.59 and 2.61 at a load of 126 to 185, without a takeover.
