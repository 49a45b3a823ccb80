# Browsers in a sudden shortage

**Problem.** Three trials froze real players beside a cap that fitted their lowest rung twice over. The mark: no stall of more than one segment.

All runs are hls.js 1.7.5 and Shaka Player 5.3.8 with their defaults, in one Chromium, each with a box of its own on a real cluster. Pictures are tiny and padded to their rates.
Every request and every bid was logged. The machine's 32 cores were shared, and "load" is its load average. Each row is one run, so it shows a mechanism and not a rate.

## Live, with uploads off and the cap cut to twice the lowest rungs

Seconds stalled by two hls.js and two Shaka players. The ladder has 3.4 and 0.5 Mbps in 2 s segments, unless the row says otherwise.

| Build and title | Seconds of shortage | Stalled | Load |
|---|--:|---|--:|
| Before, with a fallback | 27 | 23, 22, 18, 21 | 123 |
| Before, without one | 27 | 0, 0, 1.2, 1.2 | 111 |
| Automatic streams with a fallback and on middle rungs; no lag | 28 | none | 52 |
| The same; three rungs in fMP4, with separate sound | 36 | 3.8, 0, 0, 0 | 30 |
| With the ranks below too; that title again | 25 | none | 146 |
| The same; the first title | 50 | none | 88 |
| The same; tuning in during the shortage | 35 | none | 96 |
| The same; 5, 2.2 and 0.7 Mbps in 4 s segments | 38 | none | 129 |
| The same; **a ladder that cannot be mixed** | 32 | **13, 0, 3, 0** | 173 |
| As landed; the first title | 48 | none | 85 |
| As landed; the title with separate sound | 35 | none | 62 |

**A named rung cannot be left in time.** [Pacing](steering-players.md) needs segments in hand, and a live home has none. Four requests for the top rung shared the cap, none ended, and both players
asked for the top again after each 503. So the cure is that a page never names a rung which can become too dear.

- A fallback had removed the automatic stream, since a CDN lacks its URLs. Its own rung now takes its place in the second pathway and in redirects.
- In fMP4 a redirected segment brings no initialisation, so it must be of the rung that was given last. Ending each lower segment with the top's initialisation would have done without that state, but changes the bytes that the manual promises.
- Players left the automatic stream for the middle rung, which was as dear. So each middle rung has one too. Its gain alone was not measured.
  Replacing the rungs would have kept menus tidy, but a quality that a person has chosen would no longer be kept.
- Both players outlived a killed box, and a handover to the CDN in a shortage, without a stall. At a handover of a live playlist hls.js sees the names change, reports a `levelParsingError`, and moves to the published rung.

**The lowest rung still took 2 to 5 s.** The guess was that tries for the top rung held it up. The bids showed three other causes, which were cured together:

| Cause | Cure |
|---|---|
| Relays went on copying for 30 s after uploads were switched off, and outranked viewers. | An origin takes such a copy for idle. |
| A home is believed for three times the rate of play. Pictures, sound and the index each counted in full, so one retry made its rescues lose to those copies. | A track counts by its share of the title's rate, and at least an eighth. |
| An awaited lowest rung is polite to boxes for 1.5 s, and sound that was read 8 s ahead cut it off at the origin. | With no holder, the origin's first refusal ends that. |

Rescues that the origin refused fell from 70 to 0 on the title with separate sound.

## Shaka Player on a healthy channel

Two players stalled for 2.6 and 2.4 s in 35, against none from a plain server (load 97), although every segment came at once. The guess was pacing, or filling caches. It was `EdgeLag`: a low advice at the start held the playlist back,
and Shaka plays a fixed time behind the playlist's end. It also probes one segment and begins two further on, so the gateway had credited it with 3 s more than it had.

Browsers now get no lag, and a probe is no buffer. While a title was preheated, seven players then stalled for 0.4 s in all (load 135 to 190). But most of them played the lowest rung:
their boxes were short of CPU, and after a slow start Shaka took up to 30 s to trust the line again. At a load of 58, three played the top rung
without a stall, as one did from the plain server.

## A cap of 0.15 to 0.25 Mbps

At 0.2 Mbps the origin's part is 14 KB/s, and it sent about 10, of which a player got 4. Nothing was fetched in vain; it was overhead.

| Step | Result |
|---|---|
| Before | Shaka never started. By the source, a packet of 16 KB is silent for over a second, and a home leaves an origin after half of one. |
| Packets of a twentieth of a second, and at least 624 bytes | hls.js started after 7.6 s and ran dry: a 2 s segment took 2.7 s. A burst of 1% made pieces of 60 bytes under 52 of headers. |
| A burst of the root of header times rate, paid for out of the rate; a refused try keeps its lowest rung's chunks; the ranks above | Shaka stalled 0.4 s at 0.2 Mbps, and hls.js not at all at 0.15. Two homes on 0.25 Mbps stalled for 1.2 and 2.0 s, just after starting (load 129 to 166). |

By the arithmetic, 73% of such a share is now packets' payload, where half was.

## Live DASH, and ladders that do not mix

Rungs of 0.4, 1.2 and 3 Mbps in 2 s segments, two dash.js and one Shaka Player, uploads off, and a cap of 2.8 Mbps for 34 s.

| Title | Longest standstill of each | Load |
|---|---|--:|
| Whole segments, with an automatic representation beside each upper one | None | 91 |
| Low latency, with the same | 6.0, 5.2 and 4.6 s | 108 |

No run was made without them. A growing segment has to be finished on its rung, and a player at the edge has 2 s in hand.

- **A twin, not a replacement,** as in HLS, so a rung's URL keeps its bytes. It is copied in the text, since periods may be in pages. Once offered it stays, since players settle on a period's representations.
- **A wrong first form** found a lower rung's initialisation by its segment's name. An index has two names for it, the source's and the timeline's, so half the time there was none, and all three players reported decoding errors.
- **A player that had run dry stayed so.** Each segment waited its playing time for the top rung. Halving the wait had been set aside, since under a tiny cap it breaks off the lowest rung's transfer. Now the try is left out, while the player is low and behind the newest segment. Its gain alone was not measured.

**For a ladder that does not mix,** these were read in the players' sources, and none was built:

| Lever | Why not |
|---|---|
| A 4xx, or a gap | hls.js moves at once, and shuns that rung until it is reloaded. |
| A prompt 503, with a highest rate in `CMSD-Dynamic` | Only Shaka Player heeds it, after two failures. |
| A 503 whose body trickles, so that players give up on it as slow | dash.js would step down. hls.js never breaks off for its lowest level, so that would need a twin as well. It is the likeliest to work. |
| Listing another rung's segment after a discontinuity | Renditions' counts of discontinuities must agree. |

## Open

- Players without an automatic stream still stall: byte ranges, and ladders that do not mix. So do those at a low-latency edge.
- Shaka Player, which probes up to three segments, took 5 to 10 s to start in a shortage. That was not measured again.
