# A link to a gateway on a LAN address got 403

**Found by** a model tester of the fixes to the home, by reading. The fix for [unlisted_page_embeds](unlisted_page_embeds.md) brought it in.

**How it showed.** A browser's request with an unlisted page's `Referer` was refused, even if a person had followed a link.

**Cause.** Browsers send no `Sec-Fetch-*` over plain HTTP away from loopback, so `Admission` could not tell a link from an embedding.

**Fix.** They do send `Upgrade-Insecure-Requests` there, for links and frames alone. Such a request passes, and `frame-ancestors` stops the frame.

**Test.** `GatewayTest.aLinkFromAnyPageMayBeFollowedOnALan`, with written headers and no real browser.

**Cost.** On a LAN address, the box fetches for an unlisted page's frame before the browser blocks it.
