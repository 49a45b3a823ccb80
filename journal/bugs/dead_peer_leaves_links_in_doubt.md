# dead_peer_leaves_links_in_doubt

**Found by** one run of CI in two: in `OriginsTest.anInPlaceTitleIsVerifiedCachedWithinItsSizeAndReportedWhenItsSourceFails`, origin 1 never became healthy after its source was mended.

**How it showed.** On busy cores it failed three runs of six. The problem was not the source's but the links': "may be old: no other origin is in reach".

**Cause.** Two races, both just after an emptied origin has copied its links.

- The product's. Copied links are compared once more, within 500 ms. If the peer had died unnoticed by then, the call failed, and any failure counted as being behind until a peer returned.
  Had its death been noticed first, the origin would have stayed healthy.
- The test's. It stopped the peer as soon as the links were copied, which can be before the first comparison. An origin that has never compared is right to doubt.

**Fix.** `LinkLevels` keeps the doubt only for an origin that has never compared, or whose peer had news that it could not fetch. The test waits for health before it stops the peer.

**Test.** `LinkLevelsTest`, whose first story is the product's race.
