# A standby skipped segments of a short window that its encoder still listed

**Found by** random broadcasts, once a model that read their oracle had called its excuse for this unsound.

**How it showed.** `moments=4 start@0 shutdown@2900 start@3700/standby/spare`. The channel stood still for two segments, the spare listed both, and players got only the second.

**Cause.** For a window of under a minute, `LiveChannel.adopt` took at most a segment and a quarter to have been missed, to keep players near the edge. The manual promises each segment once, and a standby on the same encoder gave them all.

**Fix.** The special case is gone.

**Cost.** After a slow takeover on another encoder, players are as far behind as they stood still, within the window.

**Tests.** That story and one more, in `holding.txt`.
