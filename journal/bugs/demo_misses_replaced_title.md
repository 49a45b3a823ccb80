# The demo's page took a replaced title for the same video

**Found by** a model tester of the screens, in Chromium.

**How it showed.** After `unpublish` and another `publish`, the new video went on at the old position, in silence. After a plain `publish` the old one looped for ever. A channel that a film replaced gave "Nothing is published", and then the film.

**Cause.** The page knew only the name that it played. It kept its position across every restart of hls.js, and took any 404 for the name's.

**Fix.** It remembers the editions and programmes in the URLs that it has played. A top playlist that names none of them is a successor: it starts from 0, with a notice. The position is chosen when that playlist arrives, so no `publish` can slip in between.

**A way not taken.** Asking for the top playlist every few seconds makes the home ask a scheduler each time, which the dashboard would show as viewing. The page looks only when the homes' directory has changed.

**Tests.** The two of successors in `PlayerPageTest`.

**DASH, later.** The page shows an MPD to hls.js as playlists, and read the MPD again for each rung that the player first used. After a replacement that gave the new video at the old position.
Those reads now name the edition of the first. `aReplacedDashTitleIsFinished...` fetched segments of both editions without that.

**Other players.** Each was given its top manifest from before a replacement, and everything else from after: hls.js, Shaka Player, dash.js, ffmpeg and VLC, on HLS in TS, HLS in one MP4, DASH by template and DASH in one file.
In all 16 pairs every request named the edition, and every body was the old title's. The browsers' players changed rung twice and played to the end; ffmpeg and VLC showed as much as from nginx.

In the real demo, a red title was replaced by a blue one and the rung then changed. The picture stayed red to its 40th second, and blue began at 0.
