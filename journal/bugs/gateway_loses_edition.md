# Four small wrong answers of the gateway

**Found by** model testers of players, of clients and of the fixes to the home, from reading. Each test in `GatewayTest` was seen to fail first.

| It showed as | Cause and fix | Test |
|---|---|---|
| `/NAME/?hearthcast-edition=N` led to the newest edition | The redirect kept only the viewer's token. It keeps the edition too. | `theWayToTheTopPlaylistKeepsItsEdition` |
| A download that resumed with `If-Match` mixed two editions | The header was ignored. It gets 412. | `aDownloadThatResumesGetsNothingOfAnotherEdition` |
| 404 for an edition that the home had not heard of yet | No poll was made. One is now awaited for an id above the name's newest, and without an answer it is 503. | `anEditionThatThisHomeHasNotHeardOfIsGoneOnlyOnAServersWord` |
| 416 for `Range: bytes=0-` of an empty file, which ffmpeg always sends | The range is now ignored, as RFC 9110 allows. | `anEmptyFileIsSentToAPlayerThatAsksForARangeOfEverything` |
