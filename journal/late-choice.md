# Choosing the rung late, for players that we do not control

**Problem.** The gateway had to name a player's rung a segment ahead, and [steer](steering-players.md) it there. Most refusals were such a promise gone bad, and most needless downgrades the caution
that guarded it. The library, which takes a lower rung in mid-request, had neither. Can an unmodified player do the same?

1. **Its own ladder.** Fail a late upper rung quickly, or list it as `EXT-X-GAP`, and let the player step down.
2. **One stream** at a URL of its own, whose rung the gateway chooses for each segment.

## Real players, against a plain server

Three rungs of different sizes, 14 segments of 2 s, and a number drawn in every frame, read back from what the player showed. Way 1 lacks segments 5, 6 and 9 on the upper rungs. Way 2 changes rung ten times.
One run each. hls.js 1.7.5, Shaka 5.3.8, dash.js 5.2.1, Chromium 156, ffmpeg 5.1, mpv 0.35, VLC 3.0.24, and GStreamer 1.22 with `playbin` and `playbin3`. Only pictures were checked, not sound.
"Plays" means to the end, with at most one frame lost.

| | hls.js | Shaka | dash.js | Chromium's own | ffmpeg, mpv | VLC | GStreamer |
|---|---|---|---|---|---|---|---|
| 1: 503 | Freezes 22 s; live 28 s | Stops | Stops | Stops | Skip | Stops | Stops |
| 1: 404 | Steps down | Stops | | Stops | Skip | Stops | Stops |
| 1: `EXT-X-GAP`, live | Steps down | Stops | | Stops | Skip | Stops | Stops |
| 2: TS, on demand and live; AES-128 | Plays | Plays | | Plays; live, loses 9 frames | Play | Plays* | Plays |
| 2: TS, lowest rung without B-frames | Loses 3 frames at some changes | The same; **live, freezes 4 s** in 3 of 4 | | Loops | Play | Plays* | Plays |
| 2: the same, with separate sound | Loses 3 | Loses 3 | | Stops | Play | Plays* | Plays |
| 2: TS, other PIDs | Plays | Plays | | Stops | Lose the lower rungs | Loses them | Loses them |
| 2: TS, other sampling rate and channels | Stops | Stops | | Loops | Play | Plays* | Plays |
| 2: fMP4, the top rung's initialisation | Stops | Stops | | Stops | Lose the lower rungs | Loses them | Loses them |
| 2: fMP4, **each segment after its own**; HLS and DASH | Plays | Plays | Plays | Plays; live, loses 9 frames | Lose the lower rungs | Loses them | Plays† |
| 2: fMP4, parameter sets in the segments, lowest without B-frames | Loses 3 | Loses 3 | Loses 3 | Loses 3 | Play | Plays* | Plays |

\* VLC's file output loses 12 frames at each change of size, and 13 when VLC changes rung by itself. With rungs of one size it loses one.
† `playbin3` showed no frame of the live MPD, which was not tried without changes of rung.

## Through the gateway

Real processes, rungs of 0.4, 1.1 and 2.6 Mbps, and a line of 1.5 Mbps for the first 25 s. One run each, on a busy machine. Seconds to the first frame, and the longest freeze after it.

| | Steered | Way 1, with a 404 | Way 2, first in the ladder | Way 2 alone |
|---|---|---|---|---|
| hls.js, TS | 1.9, 1.7 | 2.3, 0.9 | 2.5, 0.3 | 3.3, 0.3 |
| Shaka, fMP4 | 5.6, 0.5 | 5.6, 1.0; stepped down by itself | 6.0, 0.1; went to the published rungs | 4.6, 0.1 |
| mpv | 23.1, 0.1 | 25.1; skipped the first 20 s | 21.7, 0.1 | 5.2, 0.1 |
| VLC | 4.5, 4.9 | Stopped after six frames | 2.5, 0.9 | 2.4, 0.8 |
| GStreamer | 5.7, 0.1 | 4.0, 0.1; stayed low by itself | 5.1, 0.1; went to the published rungs | 4.6, 0.1 |

On a calm live channel hls.js played the top rung from its first segment with no freeze, in TS and fMP4. Three hls.js that tuned in under a cap of 4 Mbps froze for at most 2.0, 0.2 and 2.0 s,
against 2.2, 2.5 and 3.2 s with 0.4.0. The two that froze had left the automatic stream. They played mostly the lowest rung, where 0.4.0 played the middle one.

## What was chosen

**Way 2.** Way 1, with the plain server and the players' scripts, is commit ac15a9d4.

- **The publisher states whether rungs fit,** since four of the rows above fail on things that no playlist shows. A gateway could compare segments itself, and so serve old titles too. But it would have to see the top
  rung first, and a start in a shortage is just when it cannot. The statement is a new value of a byte that older readers take as they did.
- **The stream joins the ladder, and does not replace it.** Alone it plays better, as the table shows. But a player would lose its menu, and its way down on weak Wi-Fi or with a small decoder, and then what plays from a web server would not play
  through us. So steering stays too.
- **ffmpeg is not offered it.** `ffmpeg -c copy` would record a file whose size changes.
- **Not built:** DASH on demand ([live DASH](real-players.md#live-dash-and-ladders-that-do-not-mix) came later); playlists of byte ranges; and putting parameter sets into fMP4 segments, which would serve mpv and VLC.

I had expected `EXT-X-GAP` to work, since the standard's draft asks players to look for another variant, and I had expected any two TS rungs to mix. Both were wrong.

## In the simulator

`player = "gateway"` is a player that stays on the automatic stream. It asks as the library does, for `LateChoice`'s time. Unlike the library, it also follows a live title's index.
It counts as refused what the real gateway would go on to fetch on the lowest rung. Refused / downgraded per 100,000, before the viewer's own choice of rung was reworked:

| | The file's own `player` | `gateway` |
|---|--:|--:|
| `load-80`, mean of seeds 3 to 5 | 0 / 1,168 | 0 / 1,355 |
| `load-70-blind`, the same | 0 / 36,240 | 0 / 2,275 |
| The 11 worlds of `hls` players that were judged among 410001 to 410016, with `--boxes 200`: mean downgraded | 26,517 | 23,539 |
| The only one of them that refused, 410002 | 4,979 refused | 5,121 |
| The one that gained most, and the one that lost most: downgraded | 24,463; 926 | 2,442; 3,158 |

It pays where nothing can be read ahead. Its cost is the start: waiting for the top rung takes the median first segment from 0.23 to about 0.6 s in `load-80`, and from 0.7 to 1.3 s in `load-70-blind`.

`double-storm` has not been run with it. One run shrank its fleet and cap twenty times, but by mistake not its live crowd. In that overload `library` refused 24,356, and `gateway` **52,117**.
They differ there only in following the index, so that seems to compete with the lowest rung. It has not been traced.

## Details, as of 0.7.0

| URL | Gives |
|---|---|
| `/NAME/master.m3u8` | The published ladder. For players that are offered it, the automatic stream comes before its rungs, as a copy of the top variant with one bit a second more. A page's script also gets such a copy before each middle rung, which gives that rung or a lower one. |
| A live MPD | For a page's script, such a copy after each representation that has a lower one, with `-auto` after its id |
| `/NAME/hearthcast-auto-master.m3u8` | The automatic stream in place of its rungs. All else stays as published: a ladder that has none or on which the player is known to fail, a rung with another codec, and a playlist without a top one. |

VLC is offered no automatic stream in fMP4, but gets such a URL for the first segment after a discontinuity in fMP4, always with that rung's own bytes, since it would quit without the initialisation. It is shown a gap only once a segment follows.

The fallback's pathway has the published rung in each automatic stream's place, and redirects lead there too. In fMP4 a segment is redirected to the rung that the home
gave that player last, since it has that one's initialisation. Players with one address and one user agent count as one. If that answer broke off, or the segment's page is not at hand, the request is refused. The second URL itself is never redirected, and names no second pathway.

A live player that has run low after a wait gets the lowest rung at once, until it has caught up. In fMP4, each segment begins with its rung's initialisation, and the stream's map has a URL of its own.
