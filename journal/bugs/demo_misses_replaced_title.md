# The demo's page took a replaced title for the same video

**Found by** a model tester of the screens, in Chromium.

**How it showed.** After `unpublish` and another `publish`, the new video went on at the old position, in silence. After a plain `publish` the old one looped for ever. A channel that a film replaced gave "Nothing is published", and then the film.

**Cause.** The page knew only the name that it played. It kept its position across every restart of hls.js, and took any 404 for the name's.

**Fix.** It remembers the editions and programmes in the URLs that it has played. A top playlist that names none of them is a successor: it starts from 0, with a notice. The position is chosen when that playlist arrives, so no `publish` can slip in between.

**A way not taken.** Asking for the top playlist every few seconds makes the home ask a scheduler each time, which the dashboard would show as viewing. The page looks only when the homes' directory has changed.

**Tests.** The two of successors in `PlayerPageTest`.
