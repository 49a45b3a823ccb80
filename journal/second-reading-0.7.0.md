# Second reading of 0.7.0: changed tests, and what cannot be fixed

A model that wrote none of the changes read them, from 15487fba to 696d9992, and ran nothing.

## Tests

Those that only moved, follow an interface or gained assertions are left out.

| Test | Verdict | Why |
|---|---|---|
| The case `cut_control_enrols_past_cap` | **Deleted without a pass** | By its author's account it now stops at "too little load", and its cut misses reservations, which go by UDP. The case that cuts those held once, and is not in the repository. `ReservedRepliesTest`, which replaces `DuesTest`, trusts servers' own counts, and `ReservedEgressTest` is a model. Reports of play are still answered with no limiter. |
| `HandoverTest`: the recording after a leap, and the standby that ends it | **Weaker** | They demanded the second encoder's segments from 0, and now pass without its 0 to 38. That fits a story in which no time passes. But how much is fetched is one host's calendar less another's (`Leap.hiddenMs`), so a successor whose calendar is behind silently drops what was on air. The remake covered that; a rerun now refuses. `WholeEventTest` has one calendar. |
| `HandoverTest.aRerunFinishesARemakeWhosePublisherDied` | **Deleted, though its code stays** | Nothing kills a remake now, or mends a recording that 0.6.0 marked `leapt`. The three other tests of remakes are as strict, by another route. |
| `ClonesTest.noLeaseIsPaidTwiceWhenThereAreMoreStarts...` | **Workload changed** | One more draw shifts every claim of its seed. Derive the first tick from the seed, as `CloneStory` does. |
| `CloneStory` | As strict, with a gap | Its clock runs 150 minutes at most, so no start ages out across a restore or a close. |
| `OldDirectoryTest`, a revoked home after a restart | Weaker, as planned | At 103 s the grant has expired, so it would pass on 0.6.0, or with no revocation. `ForgottenGrantsTest` and `RevokeCommandTest` show the fix: the command waits. It misses a scheduler that was just removed. |
| `RecordingsTest`, a lost rest | Asks less, as planned | "Unfinished" with 200, where it demanded ill health. The 6 s after a cut are unchanged, and left the README too. |
| `OpenTitleTest`, a hidden channel; `PlayedTest`, an unread report | Ask less, as planned | Ten minutes for 32 s, with both bounds checked; 1,000 bytes "unconfirmed", exactly once. |
| `SuccessionTest`, mirrors; `StandbyTest`, late growth; `ClonesTest`, two clones | Not fixes | They, and `StandingBackTest`, keep what is guaranteed. The README still says what is not. |
| `LongEventTest`, `LiveAdsTest`, `LongPastTest`, `LiveTimelineTest`, `EncodersCountsTest`, `CrashedEventTest`, a running leap in `HandoverTest` | Fixed; stricter | The same stories demand the start. Tests of sliding went with the limit. |
| `MessagesTest`, `SourceSecretsTest`, `TotalsTest`, `NewerBackupTest`, `SecondRestoreTest`, two standbys, a receipt behind later starts | Fixed | The marks went, and the assertions stayed or grew. Control's own rule for standbys has a test too. |
| `StretchesTest`, `RetiringOriginsTest` | Fixed by refusal | The old answer follows migration; no share at all without `--stopped`. |
| `PlacementUnderCapTest` | Fixed; stricter | The same crowd and cut, under a tenth of the share, and every second is checked. Removal of a shard is now only a cleared map. |
| `RestoreRecoverTest`, `RejoinTest` | Rightly replaced | The old story was the loss. The final checks are the same. |
| `LiveCdnTest`, `LedgerClusterTest`, `InForceTest`, `TwoOrigins`, `ControlStateTest`, `PilotTest`, `ShelfTest`, `PlayerPageTest`, the directory's tests | As strict | Limits and checks are the same, or follow the design: 480 more requests for 480 more segments. One directory test checks a size for the bytes. The cause given for `InForceTest`'s failure was not reproduced. |
| `DrillTest` | Same limits | The full drill has the machine while its viewers watch. The others have nine cores, and had all. |
| Tests of homes, origins and publishers before 0.6.0; `DuesBurstTest`, `PlacementEgressTest`, one of `LoopTest` | Went with their code | Refusals by name and `ReturnAddressesTest` replace them. Drills now count all placement. |
| The case `starved_box_answers_late` | **Probably stale** | It uses nice 10, where even the old build has held. The new one held once at nice 15, and fails at 19. |

## Arguments

| Argument | Verdict | Why |
|---|---|---|
| A message like ciphertext | **Holds only in part** | `SealedSizes` passes any size of 4 KiB or more, even one that fits no whole packets, as about 11 in 12 do not. One such answer also switches off the rules of packets and duration for its rendition. |
| A file grows late | Holds; **can be narrowed** | Any wait can be outlasted. But a packager that is late every time loses an end every time, and staying further behind was not tried. |
| An unknown origin, with emptied witnesses | **Can be narrowed** | Count them as silent. The cap can be passed, and the README has no line. |
| Seven days | Holds; **worse in one case** | Bounded memory must forget. But a quiet group kept eight starts for good, and now three. `AgeingTest` keeps the guarantee. |
| Clones' first overlap | Holds | Each sees what a lone box sees. Clones that start together could be caught, and are not. The README omits that it can last for good, as with an unreadable receipt file. |
| Mirrors hide a segment | Holds; narrowed | Two sources give the same answers. A takeover's first listing could get the extra looks too. |
| A folder as a token | Holds | Only the operator knows. `SourceSecretsTest` keeps `--secret`. |
| Two blind restores and a wrong calendar | Holds | Two histories give the same bytes. `RestoreOrderTest` keeps one result for every order. |
| Part of an event; played bytes; segments that only lost disks had | Hold; **no README line** | Nothing is left to tell by. The first two now state the doubt, with tests. |
| Three blank disks found a new group | Holds within the group; no README line | Servers outside it might remember that it has run. That was not weighed. |
| A long range; a starved gateway | Hold; narrowed | HTTP cannot refuse after a head, and a stopped process cannot answer. `GatewayLimitsTest` and `RunQueueTest` keep the rest. |
| A liar's 30 slots | Holds | Twelve cost honest homes, and a liar can enrol twice. `LiarsTest` keeps 30. |
| A liar's delays | No promise, but not impossible | An echo from a server is untried. It is rightly still a known issue, with a test of the limit. |
| False alarms from one liar or three networks; no word through shut ports | Hold; no README line | One liar looks like the only honest witness. `JudgeTest` keeps that no word stops an origin that serves, or the last. |

**Not read:** most of the product's changes; most new tests and their models, among them `ControlHistory`, `EgressWorld` and `HomesModel`; `JudgeTest`, `RunQueueTest` and `ReturnAddressesTest` beyond their names;
the stored fixtures; the new test runner. Test methods were compared one by one, but their shared set-up only in part. Figures from runs are their authors'.

**Since then,** the deleted case has a stricter copy that holds ([reserving egress](reserving-egress.md#every-reply-on-a-homes-port)), `ClonesTest` draws as it did, `CloneStory` ages starts, and `revoke` waits for a removed scheduler.
Both `HandoverTest` methods demand every segment of both encoders, under a slow calendar, and a rerun that dies and a recording of 0.6.0 have tests again ([pages](pages.md#a-rerun)).
The arguments on an unknown origin, seven days, three blank disks, a message like ciphertext and late growth were narrowed. No second reader has seen those changes.

## A further reading

Another model that wrote none of them read the changes from 45c9a5f7 to ac6258b8. Nobody has read its own.

| Test | Verdict | Why |
|---|---|---|
| `FollowingPlayer` | **Was weaker; tightened** | Its retry also hid a gateway that hangs once for 7 s. It now retries only if its own process was held up during the request. |
| `RerunTest`, a rerun that is killed | **Was weaker; tightened** | It swallowed any other exception. |
| The nonsense phase of `cut_control_enrols_past_cap` | Weaker than its draft, and right; tightened | Promise 5 left out packets without data in 0.6.0 too. The phase would have passed with no load and no answers, and now demands both. |
| `RandomTrialTest.anOriginThatExceedsItsCapIsCaught` | **Another fault than it said** | The simulator's origins now have leases, which cancel the planted tenth: the test passes without it. What is left is an origin that ignores reservations, and the test says so. `AuditTest` holds the limit to a byte. |
| `HandoverTest` | Stricter | Whole recordings are compared, and a rerun that fails must say so. |
| `SlowRerunTest`, `PathwaysTest`, `PlacementUnderCapTest`, `PublishedPartsTest` | As strict or stricter | The same stories and checks, with an error, a notice or a true poll of 0.6.0 added. |
| `AutoStreamTest` | As strict | The same assertions. The file that is held back is now always there. |
| `AgeingTest` | As strict | Both bounds moved with the rule. The README's four blind starts gained a test. |
| `CloneStory`, over months | Half exact | Its model takes the ledger's word for what has expired. So it shows double pay, and only `AgeingTest` shows early loss. |
| `starved_box_answers_late` | A harder trigger | The README's line was narrowed with it. No case guards the milder one. |

| Argument | Verdict | Why |
|---|---|---|
| Nine starts; a liar's alarm; a message of a segment's size; late growth; an unlisted origin | Hold | By reading only. In each, two histories give the same answers, or memory must be bounded. |
| Three folders as `init` made them | Holds | After credit, three such replicas waited and refused `recover`, on real processes. |
| Segments that only lost disks had | Holds; **can be narrowed** | Boxes may still have them, and a spare encoder the same moments. Neither is asked. |
| A publisher that cannot read the index | **Holds only for lost disks** | If the origins are only away, the past exists when they return. Joining the two programmes is a fix left to try. |

## On real processes

One run each, on a busy machine, with scripted encoders whose segments name their moments.

| Design | Faults | Result |
|---|---|---|
| Recordings | Events of 600 segments in HLS and DASH, through three takeovers each, with emptied and absent origins and HLS publishers' calendars up to 4,000 s apart; an encoder that dies before origins restart | Every moment, and at most one twice at a seam |
| | A first HLS publisher that takes its last segments late, in three ways; a standby that cannot read its source for 30 s | **16 to 28 s left out.** [Fixed](pages.md#taken-is-not-made). DASH held in the two that were tried. |
| | A standby on a spare after 15 minutes, with that fix | Every moment; in HLS two twice |
| Credit | Blank and empty folders beside a good one that is late or has one peer, with `recover`, while a box is killed every 17 s | No total fell. The script then failed before its count of receipts. |
| | Four restores of three backups out of order, a box that replays paid receipts six times, a wiped replica, and control restored to before a rotation | Each of five periods paid exactly what was earned |
| The cap | Three origins under a full cap: pauses, old disks, one-way cuts, lost acknowledgements, a lower cap while one is paused | At most 92% in any second of a capture |
| Health | The origins' packets of over 1,400 bytes are lost | Named in 24 s with homes on four networks. **With one, nothing played for 112 s and `status` passed:** the origins were not idle and counted no shortage. A known issue. |

**Not tried:** old disks at origins under a live event, ladders, real players, restores of titles and settings, and false alarms.

## A last reading

A further model read the tests that the testers had changed. `MovingUploads`, `RandomTrialTest`, `RerunTest`, `AgeingTest`, `SliversTest`, `BrowserTest` and `PlayerPageTest` were as strict, and `IntakeTest`, `GatewayLimitsTest` and `SearchTest` stricter.
Three were looser, and were tightened as it proposed: `FollowingPlayer` excused a hang by one short pause, `RandomLaddersTest` did not check which rungs have automatic streams, and `RestoreOrderTest`'s properties had lost their earlier histories.

## A reading of turns, porters and the port to other devices

A model that wrote none of them read the changed tests from 89be61a6 to 11d227d4, and the three tightenings before that. It ran nothing, and nobody has read what was done about its findings.

| Test | Verdict | Since |
|---|---|---|
| `FloodedOriginTest`, `MeritTest` | Weaker: three bounds on bids were loosened or deleted | They are back, and [expected to fail](turns.md#what-turns-gave-up). Their checks of recovery pass. |
| `PlacementUnderCapTest` | Weaker: 120 homes for 200 | It has both |
| `AutoStreamTest`, `KnownIssuesTest` | Slightly weaker | Tightened |
| `tools/devices` | Weaker than its first version: it retries any 503, with a longer window and waits | Left. It shows correctness, and would not show needless refusals. |
| `emptied_origin_leaves_backlog` | Unchanged, but it passed before too | Not reproduced, rather than fixed |
| `RestoreOrderTest` | Thirty tries on each mix, which drops three of the newer mix's | Left |
| `LiveCdnTest`, `DemoTest`, `PlacementBenchTest`, `RecentViewingTest`, `FollowingPlayer`, `RandomLaddersTest` and the rest | As strict | |

A model tester ran 92ce4df4 on real processes, once each.

| Trial | Result |
|---|---|
| A rolling upgrade from 0.6.0, with separate sound, a channel and unsent receipts | 0 of 1,114 requests were refused, apart from each home's own restart, and none was wrong |
| Homes behind NAT, whose porters and then a scheduler were killed | All 708 requests were right, and played bytes exact |
| Hours and a budget for filling | Both stop it, and `--preheat` finishes |
| Schedulers with two hosts each, the first killed | **Every home threw at each poll, and polled without pause.** A URL's place in the list had passed for its scheduler's. Fixed. |

## The last changes before the release

A model that wrote none of them read the product's changes from d5689539 to 0f1f85f1, with c0cc5a7c and 707870ea, and the tests of that range and of 08f7c6fe.
It found no loss of stored data, no wrong bytes and no break with 0.6.0: no message changed, and older servers skip a word on a replica. That is by reading. It ran only `LibraryTakeoverTest`, which passed ten times on a busy machine.

| Finding | Since |
|---|---|
| A box could rest until its next term, if an answered call fell due during a second one | Fixed, with `RollCallTest` |
| `Recall` spends its three tries even while control or the schedulers are away, and then never asks the boxes that have a segment | Fixed, with `LostPastTest`: it [backs off](recall.md#how-it-goes), and asks once more before the end. |
| `liveOrder` lacks a grown file's end once that is paged, which was filed as impossible | Fixed, with the paged case in `LiveOrderTest`. The test of a second growth had failed for another reason: its publisher never saw that growth. Nobody has read its replacement. |
| "For any such bytes there is a key" was false, by counting | The argument on ciphertext was corrected, and holds. So does that on an unlisted origin. |
| Wrong guesses: a box whose clock stood still rests for long; a replica is blamed after a short cut | A prompt answer prevents the rest, and complaints count only from when the judge has seen the replica at work. |

| Test | Verdict | Why |
|---|---|---|
| `TipsTest` | Rightly replaced | The old story was the bug. Fifty tips that each come back now stop the tips. |
| `JamTest`, `DelayTest` | The same checks, by design of many boxes | Each trip is now another box's, and one late box has its own test. |
| `MeritTest`, `SilentOriginTest` | As strict | Two marks went, and their bounds stayed. |
| `PlacementUnderCapTest` | As strict | With 200 homes its last bound stops at half of the share, as the design does. |
| `KnownIssuesTest`, `AutoStreamTest`, `ReleasedDataTest`, `DemoTest`, `TunnelTest`, `ServerLayoutTest` | As strict or stricter | |
| The audit's upgrade | Another story; stricter on events and credit | It counts refetched bytes only after the upgrade, but now demands untouched cache files. Servers all go before homes, so it no longer has a new home beside an old scheduler or origin. |
| `congested_shards_stay_behind` | Moved to the fixed cases unchanged | The reader did not run it. |

No new test seemed to depend on a race. **Not read:** a few lines of the drill's tunnel and overlay, `FetchedTest`, and the two stored clusters of 0.2.0.

After that reading, another model that wrote none of them read the tests that had changed since, and the changes to `JamTest` and `DelayTest`. Those two now give each trip a box of its own, since one box no longer makes a queue, and keep their times and limits.
`LiveOrderTest.andWhatItGainedLateAfterThat` was replaced by one that first shows that the publisher saw the growth. `LostPastTest` had one test renamed, and `GrantCheckTest` and `StandbyTest` follow new signatures. None is looser.
It also read the audit's `caches_are_kept` and `receipts_are_kept`, [as changed](release-0.7.0.md#the-upgrade). The first gained a check of each file. The second keeps its lower bound, and counts the upper one from when the box went off, which is when its receipts were counted.
