# Players of an MPD or a lone media playlist are led past an end

**Found by** a model tester of live channels.

**How it showed.** A programme ended and the next was published between two reloads. The player never got the end, and its next segment was the next programme's.

**Cause.** Only a top playlist hands out [`hearthcast-since`](ended_channel_swaps_edition.md). These players reload the URL that they began with, so the gateway cannot tell a reload from a new viewer, who must get the new programme.

**Tried.**

- Redirecting a running lone playlist to its URL with `hearthcast-since`. A player that reloads its first URL is redirected anew, so the test still failed. It also passed for a new viewer, and its numbers went back:
  `aViewerOfTheNextProgrammeDoesNotSetALonePlaylistsNumbersBack` failed. It was undone. It could help only players that keep the redirected URL.
- Asking for an MPD with `hearthcast-since`, as a `Location` in it would have players do. That gives the ended edition, but at once static and as published. It lacks the dynamic MPD with a length that Shaka Player needs in order to end,
  and the home's own timeline. `Numbering` would have to keep a `ShownMpd` for each replaced edition, and that be checked in both browser players. That was not built.

**Test.** `ChannelPlayerTest.aPlayerOfALonePlaylistIsNotLedPastAnEndBetweenTwoReloads` and `aPlayerOfAnMpdIsNotLedPastAnEndBetweenTwoReloads` are expected to fail. Both reload their first URL; a fix by `Location` or a redirect would have them follow that.

**Cost.** None.

**Closed** by [one author of the timeline](../live-programmes.md). An MPD has a `Location` and a media playlist a redirect, both with the programme's id. Both tests follow those links, and pass.

**An unknown player at a ladder's rung** stayed open, since redirecting every client broke `curl`. `Reloaders` closed it, and `anUnknownPlayerThatStartsAtARungIsNotLedPastAnEndBetweenTwoReloads` passes.

**A client that ignores an MPD's `Location`** is remembered too, from its second bare request, and gets the static MPD once. Browsers are left out, since a reloaded page must get the new programme.
Once is not enough for ffmpeg 5.1: against a small server it reloaded a static MPD 70 times in 4 s. Only its first request had a `Range`, so it is kept at the end until it sends one again.
The tests are `aClientThatReloadsAnMpdsFirstUrlGetsTheEndOnceAndNobodyElseDoes` and `ffmpegStaysAtAnMpdsEndUntilItIsStartedAgain`.
Still led on are another client that has yet to reload once, and an ffmpeg whose box restarts, whose programme is replaced with no end, or whose address and token a new ffmpeg shares.

**A box's restart** no longer leads anybody on: `ReloadersFile` keeps the clients, written when one comes, goes or changes programme, and at most every 5 s. A refused reload now counts as being there, so neither an outage
nor a programme that is replaced with no end makes ffmpeg a newcomer. The tests are `aPlayerThatReloadsItsFirstUrlGetsTheEndThoughItsBoxRestarts` and `ffmpegStaysWithAnMpdsProgrammeThoughItsBoxRestarts`.

What is left is a [limit](../../docs/limits.md). Such a request equals a newcomer's byte for byte, and giving the old end whenever in doubt would show last night's programme to everybody who tunes in again.
