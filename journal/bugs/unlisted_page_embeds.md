# Any web page could play a title in a frame

**Found by** a model tester of players and boxes.

**How it showed.** Chromium played a video in an `<iframe>` of a page that was not listed. Media and image elements were blocked only after the box had fetched for them.

**Cause.** `Admission` refused nothing without `Origin`, and relied on `Cross-Origin-Resource-Policy`, which browsers do not apply to frames.

**Fix.** Every answer carries `frame-ancestors`. A browser's request from another page gets 403, by `Sec-Fetch-Site` or else by `Referer`. Other players may send any `Referer`.

**Test.** `GatewayTest.onlyListedPagesMayEmbed`.

**Cost.** Away from loopback, browsers do not say whether a person followed a link, so a link on an unlisted page got 403 there, until [a later fix](link_to_lan_gateway_is_403.md).
