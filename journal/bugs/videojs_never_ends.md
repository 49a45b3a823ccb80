# Video.js never reached the end of a live HLS ladder

**Found by** a model tester of clients.

**How it showed.** It stayed two pictures short, with neither `ended` nor an error.

**Cause.** By its source, Video.js looks for the end only when it has appended a segment. An encoder lists its last segment and its end together, and the publisher holds only the end back.

**Tried** against a web server, with the end 14 s late, one run each:

| The end came | Video.js | Shaka Player | hls.js |
|---|---|---|---|
| Alone | Did not end | | |
| With a short, empty `EXT-X-GAP` segment | Did not end | Did not end | Did not end |
| With the last segment | Ended | Ended | |

**Fix.** The index notes that a playlist's last segment came with an end. Until the end or the encoder's return, the gateway leaves that segment out for pages' scripts, among which it cannot tell Video.js. It is stored at once, and other players get it at once.

**Cost.** A page stands still before a channel's last segment, and not after it. While an encoder restarts, it has that segment less to play.

**Test.** `ChannelPlayerTest.aPageGetsTheEndWithTheSegmentThatTheEncoderGaveItWith`.
