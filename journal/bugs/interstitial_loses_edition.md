# An interstitial's URI got neither the token nor the edition

**Found by** a model tester of players and boxes.

**How it showed.** `X-ASSET-URI` was served bare, and after a replacement led to the new edition's bytes.

**Cause.** The publisher followed links in `EXT-X-DATERANGE`, and `GatewayLink` did not know them.

**Fix.** `GatewayLink` finds them, by the publisher's pattern. DASH's `index` and `bitstreamSwitching` attributes were left: the publisher does not take their files along, so they lead nowhere with or without a query.

**Test.** `GatewayLinkTest.anInterstitialIsALinkUnlessItIsElsewhere`.

**Cost.** None.
