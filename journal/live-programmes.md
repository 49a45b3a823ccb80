# One author of a live timeline

## Problem

Two components wrote a live timeline. The publisher spliced restarts and takeovers, and every gateway [spliced again](live-numbering.md) at each new edition, from state in a file, an
eight-entry cache and timers. The gateway had to guess whether a new edition continued the last. It led players past an end, cut the start off the next programme, and set numbers back after a restart.
Each fix for one of these broke another: see [the start](bugs/next_event_loses_its_start.md), [the end](bugs/dash_and_lone_players_led_past_end.md) and [the numbers](bugs/known_numbers_go_back_at_gateway_restart.md).

## Decision

The publisher decides once whether an edition continues a programme, and the catalogue states it. Players' URLs carry the programme's id. The gateway serves that programme's newest index.
The design that lost is in 7f3e2e9b: `Numbering`, `LiveList`, `NumberingFile` and the layouts of `ShownMpd`. The gateway lost about 900 lines, and the publisher gained about 350.

Editions from 0.4.0 have programme 0, which is treated as any other id. A new publisher that takes such a channel over keeps the 0, so its players carry on through the upgrade.

## How far to leap

A publisher that may have missed indexes must not use numbers that players have had. Before anything was built, a server of playlists made by the clock played this to hls.js 1.7.5, Shaka Player 5.3.8,
dash.js 5.3.0 and ffmpeg 5.1, with default settings. Segments were 2 s, and the window six. In a *death* the channel stands for 3 s, and then has the new encoder's newest segment.
In a *cut* the player follows the old publisher for 13 s more, and then gets the new one's window. Each cell is one run.

| Leap | hls.js | Shaka Player | ffmpeg |
|---|---|---|---|
| None, the window dropped, no dates (as 0.4.0's gateway did), death | Played on | Stood 4 s | Played on |
| 4 numbers, sound in the pictures' segments, death | Stood 1 s | Stood 4 s without dates, 0 with | Played on |
| 4 numbers, separate sound, no dates, death | **Stopped for good** | Stood 4 s | Played on |
| The same, with dates only after the leap | Played on | Stood 4 s | Played on |
| The same, opening with three segments | Played on | Stood 2 s | Showed 4 s twice |
| 4 numbers, cut, with or without dates | **Fatal `levelParsingError`**, 3 of 3 | Played on | Showed 8 s twice |
| 10 numbers, which clears the window, cut | Stood 1 to 2 s | Played on | Showed 10 s twice |
| **100,000 numbers, dates after it, death** | Played on | Stood 6 s | Played on |
| **100,000 numbers, dates after it, cut** | Stood 1 to 2 s | Played on | Showed 10 s twice |

**The first plan was wrong.** It was to leap by the elapsed time in segments, plus two, since both sides of a cut count at one rate. That keeps the newest number ahead, but the windows still overlap,
and hls.js stops at a number that has another file. Elapsed time plus a window would do for a sliding playlist. It fails for an `EVENT` playlist, whose first number stays, and if the winner stalls, and it needs two clocks to agree.
A long fixed leap cost the players no more, and needs no clock. The older entry's "no skip is enough" holds only for a cut of over a day.

**Dates** are needed only after the leap. They are invented, and added up from durations rounded to 1 ms, so sound and pictures would drift apart by up to 0.6 s an hour (computed). They therefore stop after five minutes.

**An MPD cannot leap in time,** since its times are the clock's. It begins at its newest segment, under a distant period id. dash.js and Shaka Player played on through all five forms that were tried: a new period after an
old or a current index, each with and without a hole, and a cut. ffmpeg 5.1 never left the first period in any.

**The same encoder needs no leap:** both publishers give its segments the same numbers. Nor does a publisher whose claim every origin granted, so plain `--live` claims the running edition before it begins its own.

## How a player gets its programme

| Option for a media playlist | Verdict |
|---|---|
| Answer with a top playlist of one variant | Not built. It has no `CODECS` to give, a player that is reloading through a box's upgrade would get another kind of playlist, and every script that reads the playlist would break. |
| **Redirect to the URL with the id** | Chosen. hls.js and Shaka Player each asked for the bare URL once, and reloaded the other. |

The redirect was first a 302. A checker of live channels that follows only 307 could not read it, since 302 had meant the fallback; the trials below were run with the 302.
A request with no `User-Agent` is not redirected, since it is a bare script's, which may follow none. Nor is one for a rung of a ladder: its players have the id from the top playlist, and the redirect broke
programs that read a rung directly. The cost is that a player which starts at a rung has no programme. An MPD gets a relative `Location`, which both browser players followed.
That also tells a watcher from a newcomer at the end, and so closed [two](bugs/dashjs_tuning_in_at_end_hangs.md) [hangs](bugs/dashjs_hangs_just_after_epoch_end.md) of dash.js.

## On real processes

Two origins, one box and two ffmpeg encoders, on three cores of a busy machine. Three channels: a ladder with separate sound and no dates, a lone playlist, and an MPD. Fresh players for each event, one run each.
The figures are the seconds for which a picture stood still.

| Event | hls.js | Shaka, HLS | dash.js | Shaka, DASH | ffmpeg, HLS |
|---|---|---|---|---|---|
| An origin and the publisher die, and a standby leaps | 0 | 4 to 5 | 1 | 0 | Went on |
| The publisher is killed and started again | 4 | 4 | 8 | 5 | Went on |
| Plain `--live` on another encoder, over a running publisher | 0 | 0 | 3 | 1 | Went on |
| An end, then the next programme | Ended | Ended | Ended | Ended | Exited with 0 |
| The leap, and the box restarts | 0 | 6 | 0 | 0 | Went on |
| The restart, and the box restarts | 1 | 1 | 3 | 2 | Went on |
| The other encoder, and the box restarts, for over 10 s | 6 | 9 | **Stopped** | 8 | Went on |
| The end, and the box restarts | Ended | Ended | Ended | Ended | Exited with 0 |

In the first four rows the two encoders had the same sound, byte for byte, so the MPD's publisher took them for one and began no period. The last four had different sound.

In those four, a proxy held requests while the box was down. Without it, hls.js and ffmpeg stopped at the first refused connection and dash.js when its retries ran out, all before the box was back.
Shaka Player went on in 11 of 12. The dash.js that stopped behind the proxy had been away for about a whole window, and a restarted gateway knows of no standstill. 0.4.0 was not run beside any of these.

`tools/two-sites` ran `cut` and `crashes` once each, on an overloaded machine. All 279 answers were right, no playlist went back and no number changed its segment. The longest waits were 4.8 s and 7.2 s.
A channel from a 0.4.0 publisher played in a new home through a new edition, and a new publisher on another encoder then numbered on from it.

## What is left

- A player that reloads its first URL has no programme, and gets the next one with that one's numbers. ffmpeg's DASH reader is one.
- A leap drops the window, even where no home had seen a missed index. 0.4.0 dropped it only in homes that had.
- A running publisher that moves to a new edition because all origins restarted leaps [only if they are empty](bugs/emptied_origin_sets_numbers_back.md). With one origin every restart is such a move, and a leap there would cost every `EVENT` its past.
  If older disks hide that a standby had overtaken it, that standby's players may have to reload.
- A publisher of 0.4.0 that is restarted with plain `--live` starts its numbers again, and new gateways no longer hide that.

## Details, as of 0.6.0

At a channel's end: A publisher first asks control, and writes no end if it has been replaced. If control is silent for three segments' time, the word of all the channel's keepers will do. For players that were watching, an MPD first stays dynamic with a length for two update periods and 2 s, which Shaka Player needs to end.

A publisher that cannot shut the last one out at every origin may have missed indexes that players have had. If its encoder is another, or the edition has had some other standby and no keeper can rule out that it wrote, it **leaps**: the window starts afresh
at the newest segment, 100,000 numbers and 1,000 discontinuities or period ids further on, and as far again for each 12 hours since the last index that it knows. Playlists without dates get some.
That drops an event's past while it runs. After its end, the publisher sends all that its encoder lists as a new programme, which replaces the recording only once it is whole and has all of that.
hls.js, dash.js and ffmpeg's HLS reader play on, and Shaka Player's HLS waits about three segments. An MPD's times go by the clock, so a home that was cut off with the other publisher sees its last period replaced.

## Details, as of 0.7.0

| Event | What players see |
|---|---|
| The window is over a minute long at the start | The newest 40 s first. An HLS playlist lists the rest at once, back over 64 different keys and maps, while the publisher reads it, also after a restart. A request for an unread segment waits, and then gets 503. An MPD gets the rest once all is read, for new players. |
| An HLS source's mirror lags, even across a restart or a takeover | Each segment once. Players may learn of an encoder's restart four segments late. |
| A playlist slides without raising its media sequence | The numbers that it should have had, unless they serve as IVs for its encryption. |
| The encoder skips a few numbers | Up to 31 gaps that take no time, so that a fallback has the same numbers. In a title with a fallback, an encoder that goes back a few gets gaps too. VLC gets 204 for each. |
| A playlist or MPD is found finished while others run | Nothing of it, until it is written again or all have ended: it may be the last event's. |
| A lone media playlist becomes a top playlist | The top playlist, after three segments. Players have to load it again. |
| The top playlist becomes a media playlist that runs, and the rungs stop | That playlist, after a minute, since it may be a slate. Players have to load it again. |
| A key or map changes under its tag | Each segment with its own. |
| The ladder changes | The new one. Rungs that lag at the start get 20 s. |
| One playlist or representation hangs or dies | The others go on, and end without it. A recording's top playlist leaves such a rung out. If it returns after its window has passed, it jumps to where they are. |
| One stream restarts, and its backup does not | A discontinuity in both, so that they count alike. |
| A segment, or its key or map, is missing or refused | A gap, once a later one is there. |

| Plain `--live` finds | It publishes, in a new edition |
|---|---|
| A running channel | The same programme, from its last index. Any other plain publisher exits. On another encoder, players get a discontinuity or a new period, and as much of its window as they have missed. |
| A channel that has ended, and a finished encoder that repeats its recording's last segment, or lists only segments of it | Nothing, unless the encoder runs again within `--end-after-s`, or has all of the recording and more, with the same keys and maps. That replaces the recording once it is all sent, or exits with 1 and changes nothing. It exits with 2 if encoder and recording differ before that last segment. |
| The same, but the channel was left without an end, however long ago | The rest of that programme, and its end. |
| Either kind of channel, and an encoder that has not finished, and so may have died | Nothing, until it makes a segment. |
| Either kind, and a finished encoder with other segments, whose last, or a playlist, cannot be read | Nothing. It exits with 1. |
| A finished encoder, and a silent keeper that may have the channel's end | The rest of that programme, if its past can be kept. Otherwise it exits with 1. |
| Any other channel that has ended, or one that has stood still for ten minutes, has lost its last index, or shares no media playlist or MPD with this one | A new programme. Players of the old one get its end if it has one, and otherwise 404. |
