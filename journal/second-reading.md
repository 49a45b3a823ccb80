# Are the changed tests as strict as before? (K154)

A model that wrote none of the changes read every hunk that took a line from a test, scenario or tool, or added a few to an existing one. [Their authors' notes](changed-tests.md) say what changed.
Those that only follow an interface, lost their mark of an expected failure, or gained rows and assertions are left out. Whatever is "put back" was run, and passes.

## 0.5.0, from 7f3e2e9b to 6d49f3ea

| Test | Verdict | Reason |
|---|---|---|
| `KeyChangesTest`, and `SourceBytesTest`'s five of key stamps | **Weaker; put back** | Nothing guarded any more against a slate, a preview or half a playlist at the second reading, a shorter film, a new IV under a stamped URL, or new ciphertext before the first segment. All are back. A sound source whose key's URL varies used to be published, and now needs `--source-varies`. |
| `CreditTest.aTwinAtAnotherShardExpiresNoReceipt` | **Deleted while open; put back** | `CopiedFolderTest` covers only copies that are noticed. As written it still fails, since its receipt has a form that no box earns any more. With a run's receipt it passes. |
| `ChannelPlayerTest`, three tests of numbers at an end | **Weaker; put back** | The merged test reloads after the takeover, so an edition that came and ended between two reloads was lost. So was a second viewer without a restart. |
| `FreshUrlsTest.aLinkThatWorksAgain...` | **Other input; put back** | Another film with as many files is still refused, now by its hash. |
| `TemplatesTest.periodsThatEachListAll...` | Other input; put back | The two old rows go back by a second, and now give the file twice, where they gave it once. That is the design, and is now asserted. |
| `ControlStateTest.aSecondRestoreOfOneBackup...` | **Looser; the old limit is expected to fail** | It allows for 60,000 new homes in a minute, not 1,000,000. Ids follow the calendar at 1,024 a second, and nothing held control to that rate; the most that was measured is 238. In return, restores of two different backups no longer give the same ids. |
| `NumberingTest.throughAnyTakeovers...` | **Lighter** | `HandoverTest` makes the same demands of real publishers, over 32 takeovers in place of about 750. |
| `LiarsTest`, `DirectorySyncTest`, `StandbyTest`, `TwinsTest`, `RecoveryTest`, `RecallTest.whatOnlyTheLastServer...` | Were weaker; back since | [T13 and T17 to T19](planted-faults.md), and `ClonesTest` for the twins' slots. |
| `RecallTest.aServerThatMovedAfterTheBackup...`, `OriginsTest.aClaimShuts...`, `OriginUploadsTest.ifOneCopyIsEnough...` | Safer; weaker on availability | Each demanded going on where the product now waits or asks. |
| `ChannelTest`, three of lower rungs | Other input | Their encoder has dates. `LiveFieldTest` has the undated ladders, which now stand in only if their timestamps agree. |
| `ChannelPlayerTest`, following a channel into a recording | Reversed, by design | It demands 404, exactly. |
| `HandOverTest`, `GatewayTest.aShortageSlows...` | Other demand, by design | A start is no longer paced. The limits are the same, some segments later. |
| `tools/homes`, the uplink trials | **Other workload** | The marks are stricter, but the warm-up is 600 s for 15, and players try seven times. A box's first minutes are no longer judged. |
| `SourceSecretsTest` | Stricter | A plain word must be absent from the whole index. What it no longer asks is that harmless names survive. |
| `HttpSourceTest`, `FenceTest`, `LiveTest`, `LiveCdnTest`, `LiveFieldTest`, `LedgerClusterTest`, `GrantsTest`, `PeerPathTest` | As strict or stricter | The narrow path now really drops what is wide. |
| `OriginUploadsTest`'s drafts, `ControlStateTest`'s title ids, `TitlePaceTest` | As strict | They judge the bytes played, where they judged ids. |
| `NumberingTest`'s others, `NumberingFileTest`, `ShownMpdTest`, `GatewayRestartTest` | Went with their mechanism | `HandoverTest` has the numbers and the MPD's timeline. The tests that remain have the same times and texts. |
| `PagesTest`, `HomeDirectoryTest` | As strict | `ExcerptTest` has their properties. |
| `AccountsTest`, `ReconcilerTest`, `SharedAccountsTest`, `OldControlDataTest`, `LedgerRestoreTest`, `ProvenanceTest` | As strict | The same sums, after a migration. |
| `ControlServerTest.noEntryIsStored...`, `RejoinTest`, `RecallTest`'s quorum | Went with their mechanism | Those replicas are upgraded together, and a restore awaits every server. |
| `BoxFaultTest`, `BrowserTest`, `UrlsTest`, `CdnTest`, the caps of `ControlServerTest` and `RecallTest`, the audit's rules | As strict | The comparisons are still exact. |

The four adapted cases of 0.5.0 were not kept, and were not judged. Nor were changes to tests that 0.5.0 itself had added, such as `RelaysTest`'s 200 viewers.

## 0.6.0, from 6d49f3ea to ccaf7ef0

[Three earlier readings](changed-tests.md#060) cover this span. This one agrees with them, except as follows.

| Test | Verdict | Reason |
|---|---|---|
| `LogRepairTest`, four tests of damage | **Weaker; put back** | With a mark any short log is a loss, so they no longer showed that the damage is seen. Each also runs on a log without one. The two of torn writes cannot: without a mark those now count as damage. |
| `ChannelPlayerTest.aPlayerIsNotThrownBack...` | **Its fault was lifted early; put back** | The late end is first tried with the origin still away. It must not be written, and the player's playlist must stay. |
| `KeyRotationTest.everyKeyIsRetired...` | **Other workload; put back** | Retiring the master key too could hide a thief who is shut out only by that. It runs both ways. |
| `CreditTest.aBlindStartThatTheLedgerTakes...` | **Other workload; put back** | Three starts had become 67. Behind three, the receipt must now be credited. |
| `RunCreditTest.aRunThatIsHeardOfTooLate...` | **Other input; put back** | The old late proof must now be credited, once. |
| `LeasedCapTest`, `SuccessionTest` | Had been put back | Both run their first workloads beside the later ones. |
| The placement bench's `wrong_segment` | **Looser; put back in virtual time** | An order may come later than 1 s. `MixedRoutersTest` was said to check that limit, but checked only that an order is sent. It now does. |
| `SmallSharesTest` | Was weaker; passes since | Its demands were expected to fail again, when their fix was undone. |

Five cases that count gaps had become nearly blind, and two could no longer run. Their entries describe the adapted copies. takeover_repeats_gaps and unsliced_range_is_signed need none: the first has the encoder's own gaps, and the second no long past.

## After ccaf7ef0

None was run, unless its row says so.

| Test | Verdict | Reason |
|---|---|---|
| `LedgerRestoreTest`, `LedgerClusterTest`, the audit's `payouts` | Safer; weaker on availability | A true `--paid` that no file bears out now needs `--accept-loss`, and the step that did without it is gone. The exports are the same. |
| `PlayedTest` | As strict | The expected failure asked the opposite of another test, of the same input. Its scheduler is now killed, and the other's still paused. It passed for a while, and is expected to fail again. The paused one now also survives a repeat. Both were run, as were [planted faults](bugs/lost_report_is_never_counted.md). |
| `SecondAddressTest`, `SmallSharesTest`, `NonsenseTest`, `PilotTest` | Stricter | They must pass now. |
| `SlewedClockTest`, never released | As strict | It times a debt where it timed a transfer, and so uses no socket. |
| `NonsenseTest.everyCoreSurvivesAFaultyServersNonsense`, never released | Lighter | It went from 400 tries to 60. The 400 pass, so that hid nothing. |
| `PlacementUnderCapTest` | Was wrong; stricter | It required that a silent shard's part be freed, which passed the cap. A removed one's must be. |
| `DirectoryShareTest.aSchedulerThatIsRemoved...` | Other input; as strict for this release | Its origins claim seats. While all origins run 0.5.0, the share is still freed at once. |
| `OverloadTest.theFirstSecondsOfASqueeze...` | Stricter | The old squeeze comes first, with its limit. While the added one fails, the mark cannot show that the first has been fixed. |
| `StretchesTest.anEarlierTitleThatIsMisread...` | As strict | Its old input must now be read rightly, in a test of its own. A stored wrong order gives the same misreading, with the same assertions. |
| `ThinLineTest` | As strict | Only boxes' bytes come in smaller pieces, and its earlier tests have no box. |
| `RolesTest.aBoxWithoutSlots...` | **Weaker; put back** | Its 0 is right, since no player got the bytes, but would also hold if nothing were counted. And the library now counts by code of its own, which no test saw. `whatAPlayerAndAnApplicationGot...` demands exact counts of both, at the box and the scheduler. It was run. |
| `RerunTest.theNextEventGoesOnAir`, two of `HandoverTest`, one of `ChannelPlayerTest` | Other input; as strict | Their next encoder now makes a segment. One that stands still must wait, in `norIsAnotherEncoderThatDiedWithoutAnEnd`. |
| `LostDiskTest.threeEmptyDisksNeverFoundANewGroup` | Stricter | `recover` must now be refused, and all three must still wait. |
