# Shaka Player took initialisation segments from the fallback on a healthy cluster

**Found by** a model that tried the pilot as a new operator.

**How it showed.** At each change of rung the CDN was asked for the initialisation, unverified. A wrong file there stopped the film.

**Cause.** Shaka Player 5.3.8 resolves a map's URI against both pathways. `InitSegmentReference.equal` then sorts that list in place, so whichever URL comes first in the alphabet is asked. `http:` comes before `https:`, so it takes a fallback on plain HTTP, or a gateway behind a proxy with TLS.

**Fix.** Where the fallback's URL would come first, a script's playlist gives each map the gateway's whole URL, by the request's `Host`. By its source, Shaka Player reads a rung's playlist again at each change, so one whose box has died needs none of the gateway's maps. A `data:` URI would be shut out by a page's security policy, and a name that the CDN lacks would still be asked for there.

**Cost.** Behind a proxy maps stay relative, and the fault remains. Trusting proxies' headers [broke playback](proxy_loses_maps.md).

**Test.** `FallbackTest.aScriptThatSortsAMapsUrlsFindsOnlyTheGatewaysUnlessThatComesFirstAnyway`.

**In Chromium.** One run each, of a film with six forced changes of variant and a fallback that sorts first. Before the fix the CDN was asked for a map three times, and after it for nothing.

**Seen beside it, and not traced.** Both runs then killed the box, and forced a change at once. Before the fix and after it, Shaka Player asked only the dead gateway for the new playlist (error 1002), and stood still for the 30 s that were watched.
