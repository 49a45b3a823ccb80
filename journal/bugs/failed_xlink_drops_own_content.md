# A period's own video was dropped with its link to an ad server

**Found by** a model tester of sources.

**How it showed.** Live, none of a break's ten segments came when the ad server answered 404. On demand, a film lacked ten seconds, since its ad server was no `--link-host`.

**Cause.** `MpdLinks` removed the whole element whenever it could not follow its link.

**Fix.** Only the link goes, and the element's content is treated like any other. That holds for a refused host, a failure, a page and an empty answer. Only `resolve-to-zero` takes content away.

**Test.** `MpdTimeTest.aPeriodPlaysItsOwnSegmentsIfItsLinkFails` and `SourceBytesTest.aPeriodKeepsItsOwnSegmentsIfItsLinkIsLeftOut`, seen to fail first.
