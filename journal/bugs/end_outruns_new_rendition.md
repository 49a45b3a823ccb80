# A rendition that came while control was away was refused for good, if the event ended first

**Found by** random broadcasts: `moments=17 dash=2 sound=1 start@0 absent@0+30500 control@28500+31000`.

**Cause.** Homes refuse a track that control has not listed. The publisher kept trying to list it only until the end, and then exited with 0.

**Fix.** The end waits until control has every track that has had a segment. The publisher shows life meanwhile, so that standbys leave it alone.

**Cost.** Viewers get that end late, by the rest of control's outage.

**Test.** That story, in `holding.txt`.
