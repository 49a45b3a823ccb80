# The fallback stayed on offer in a shortage (K91)

**Found by** model testers of the pilot and the gateway: the first was seen once, and the second read in a playlist. Both then showed in unit tests.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| After the cap fell to almost nothing, a live player was still offered the fallback. | Only a refused segment counted as a shortage. If the index is refused first, the player gets its old playlist, and asks for nothing. | A refused index counts too. | `CatchUpOutageTest.anIndexThatTheCapRefusesKeepsPlayersOffTheFallbackAtOnce` |
| The second URL named an automatic stream at the fallback. | Every variant was copied to the second pathway. | Such a playlist names no fallback. | `AutoStreamTest.theFallbackIsNotSaidToHaveIt` |

**Cost.** An index that comes too slowly now also takes the second pathway away for 30 s.

**Left.** In one run with hls.js and Shaka Player afterwards, the fallback still took one request. That was not traced.
