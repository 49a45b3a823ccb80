# VLC stopped if one segment took over 20 s (K113)

**Found by** the trials of [thin lines](../thin-lines.md).

**Cause.** The gateway lets a player wait by a redirect every 7 s. Against a small server, VLC 3.0 made three requests and no fourth. It did wait through `100 Continue`.

**Fix.** In its third request VLC gets that interim answer in place of each further redirect. Only there, since an older VLC may not take it, and would have stopped anyway.

**Test.** `GatewayTest.vlcWaitsOnInItsThirdRequestSinceItFollowsNoMoreRedirects`.
On real processes, VLC then played all 12 s of a film's sound, through a segment that needed 27 s.
