# Behind a proxy, a title with a fallback listed a map that could not be had

**Found by** a model tester of the gateway's fixes.

**How it showed.** Through nginx on port 8080 with `Host $host`, `EXT-X-MAP` was `http://localhost/film/init.mp4`, without the port. Segments stayed relative and came, but nothing could be decoded. 0.7.0 played.

**Cause.** The [fix for Shaka Player's maps](shaka_takes_maps_from_fallback.md) trusted `Host` unless a proxy said otherwise in `X-Forwarded-Host`, which the manual never asked of one.

**Fix.** A map is absolute only for a browser that has plainly reached the gateway itself: `Host` has the port that the connection came in on, no header tells of forwarding, and the request has a browser's `Connection: keep-alive`. The last is for nginx's defaults, which put the gateway's own address in `Host` and add no header.

**Cost.** Behind a proxy or a mapped port, Shaka Player may take maps from a fallback whose URL sorts first, as in 0.7.0. A proxy that copies a browser's headers, adds none and writes the gateway's address in `Host` cannot be told from the browser.

**Test.** `FallbackTest.aScriptThatSortsAMapsUrlsFindsOnlyTheGatewaysUnlessThatComesFirstAnyway`, and `tools/known-issues/fixed/proxy_loses_maps.py`.
