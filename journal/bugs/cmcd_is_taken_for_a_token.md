# A player's CMCD reports were taken for a token

**Found by** a model tester of the gateway.

**How it showed.** Each live reload changed every URI, and hls.js fetched the initialisation again after almost every one.

**Cause.** All of a playlist's query was passed on.

**Fix.** `CMCD` is left out, as `_HLS_` parameters are.

**Test.** `ChannelPlayerTest.aPlayersReportsAreNoToken`.
