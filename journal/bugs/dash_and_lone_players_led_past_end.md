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
