# The library left repeated segments out of a title of 0.4.0 (K37)

**Found by** a model, from the code. Fixed for HLS, and **open** for DASH.

**How it showed.** In a unit test, a segment that a playlist lists twice came once. Gateways were never wrong, since they serve the manifest.

**Cause.** Such an index states no order, so the library took the track's segments, of which each is stored once, on the first track that has it.

**Fix.** `EarlierOrders` takes the order of the playlist that has all the track's segments. If several have them and disagree, it keeps the track's.

**Left.** The client only matches an MPD's templates against names. To list a period's segments it would need the publisher's whole reader, which was not moved. Publishing the title again mends it.

**Tests.** `StretchesTest.anEarlierTitleWithNoStoredOrderPlaysAsItsPlaylistDoes`, seen to fail first; `...AsItsMpdDoes` is expected to fail.
`anEarlierTitleThatIsMisreadGetsANewEdition` relied on the bug for a misread title, and now stores a wrong order.
