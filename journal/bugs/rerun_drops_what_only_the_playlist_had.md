# A rerun took segments out of a recording's playlist, since its MPD still had them

**Found by** random broadcasts: `moments=4 dash=2 subs=1 rerun=1 start@0 absent@2100+2200`.

**Cause.** A replacement had to have all of the recording's segments, in any of its manifests. The encoder's playlist had begun afresh after a rendition's absence, while its MPD kept the earlier periods.

**Fix.** Playlists and MPDs are each compared with their own kind. The recording then stays, and the rerun says why.

**Test.** That story, in `holding.txt`.
