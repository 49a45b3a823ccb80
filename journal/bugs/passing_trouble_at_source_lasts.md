# A moment's trouble at a source had lasting effects (K124)

**Found by** model testers of the sources, by reading. Each test below was seen to fail first.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A publisher that took over on a mirror's old MPD played segments again | Only later manifests were checked for lagging | The first counts as the same run if it has the same start, and ends on a segment that players have | `LiveTimelineTest.norIsOneThatLagsAsAnotherPublisherTakesOver` |
| A publisher, even a standby, exited after 2 s of 403 or of an empty manifest | Only 404 meant "not yet", though object stores deny what they lack | Both are waited for like a missing one | `LiveTimelineTest.aManifestThatIsDeniedOrEmptyIsWaitedForLikeOneThatIsMissing` |
| One 404 made a lasting gap | A later file showed that this one would never come, though it may be from another server | A fetched segment near the edge gets half a segment's time | `LiveTimelineTest.aSegmentThatOneServerLacksForAMomentLeavesNoGap` |
| One bad read of a top playlist cost 10 s | It rested while all its rungs were well, and it had none | It rests only once it has been read | `LiveCdnTest.oneBadReadOfATopPlaylistDelaysTheStartOnlyUntilTheNext` |
| An expired token was not renewed if the new listing had other ads | URLs were paired only by place | They are then paired by a path or name that is unique, and still held to their size and sample | `CdnTest.aTokenIsRenewedFromAListingThatHasGainedAnAd` |
| A tunnel to an origin that was down at the start was never used | It gave way even to an address that led nowhere | It gives way only to one that has answered | `OriginAddressesTest.aTunnelThatIsDownAtTheStartIsKeptIfItIsTheOnlyWay` |

**Cost.** With a wrong token, `--live` exits after 20 s and not 2, and a standby says so and goes on waiting.

**Later.** A name's other addresses [are tried too](source_has_only_first_address.md). A name with an underscore is still refused, with that cause.
