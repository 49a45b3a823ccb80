# Verdicts on origins and the cap

| Id | Verdict | Evidence |
|---|---|---|
| K1 | fixed | `SecondCopiesTest.anEndOnOneOriginIsNotConfirmed...`; [the entry](../bugs/ended_event_has_one_copy.md) |
| K2 | fixed for retirement; impossible for a recording whose keepers are all down; open for the window | `RecordingsTest.newKeepersDoNotVouchForEachOtherAndCannotAllBeRetired`. With all three down no copy is in reach, and none is lost. A running channel then drops its window so as to go on; no fix was tried. |
| K3 | fixed | `RecordingsTest.halfARecordingIsNeitherHealthy...`; [the design](../inventory.md), and [a lost end](../bugs/lost_last_change_looks_healthy.md) |
| K46 | fixed | By [nonces](../nonces.md) and terms, so repair need compare no hashes: `OriginUploadsTest.noHomeGetsTheFirstRunsBytesFromADiskThatReturnsAfterAResume`, `ReusedIdTest`, `OriginsTest.anOriginRefusesOtherBytes...` |
| K65 | not a bug: the overload ends with the load | 25 s after 200 channels became 40, in [one run](../bugs/origins_collapse_under_channels.md) with two origins. While it lasts every channel fails. Forty origins were not run. |
| K67 | fixed for 25 s; the 12.5 s was not reached | `HungOriginTest.anUploadReturnsToAnOrigin...`; [the entry](../bugs/hung_origin_holds_publisher_up.md) |
| K76 | 16 MiB segments: not a bug; 512 waiting calls: not reached | [One run](../bugs/origins_collapse_under_channels.md) with 512 MB of heap. 800 calls at once failed, mostly before a peer was paused. |
| K77 | `publish`: fixed | `HungOriginTest.anUploadsChecksDoNotWaitForADiskThatHangs`. It waits 10 s, once. |
| K85, K133 | placement: fixed; enrolment and receipts: open, no fix tried; the kernel's own packets: impossible | [From the wire](../bugs/placement_passes_cap.md), with `PlacementUnderCapTest`, and `enrolment_passes_cap` as a known issue. The kernel answers, acknowledges and resends without asking, so only a shaper bounds that. Traffic between servers goes to no home. |
| K86, K136 | impossible for the cap; verifying was not tried | The fallback is for homes that may reach no server, and those cannot share a budget. It is off by default. Verifying needs a proxy in place of the redirect. |
| K87 | a removed scheduler: open; an untrue `--stopped`, 0.4.0 and a hidden freeze: impossible; replaced witnesses: not reached | `DirectoryShareTest.aSchedulerThatIsRemovedWhileCutOffStillCounts` is expected to fail. No fix was built: a lease would cut every cut-off site's look-ups to 4 KB/s. For the three, see K134. |
| K88 | impossible | A revocation cannot arrive in 0 bytes, and 0.4.0's scheduler has no limiter to tell. |
| K89 | fixed, but no machine was suspended | `LeasedCapTest.aShareStaysPutWhileMostOfControl...` and `MovingShareTest` catch [the planted faults](../planted-faults.md) |
| K90 | impossible | A refusal is bytes too, so callers without limit cannot all get one under a cap. The connection is closed within 1.5 s, and the home tries another server. |
| K98, K131 | fixed | `SmallSharesTest`; [the entry](../bugs/home_keeps_to_one_origin.md) |
| K132 | fixed | `apply` refuses; see K2 |
| K134 | impossible | One of one or two origins must serve alone, so only the operator can say that it is off. No lease binds a program that takes none, or a host whose clocks all stand still. With three or more, a lease's end replaces `--stopped` for a new host under the same name: `SeatTest`. |
| K149 | not a bug, for the two tests of origins | Both failed to set their own scene: [an index had reached one origin only](../bugs/hung_disk_stops_takeover.md), and [the one viewer never met the damage](../bugs/empty_origin_hides_live_recording.md). Those causes are from reading. Both passed at least twice more on a busy machine. |
