# Changed tests

A model that wrote none of the changes read every test and check that lost or altered a line between 32fec20 and 489eeafc, and the
adapted cases. This is a reading: nothing was run. Additions and mechanical changes to follow an interface are left out.

No seed changed, and no deadline was lengthened. One pair of limits rose, as a fix's recorded cost, and one property now covers less of the current code.

## Tests

| Test | Verdict | Reason |
|---|---|---|
| `LiveCdnTest`, two counts of requests | **Looser, for a fix** | They rose by 60 and 15, one for each segment, since [every segment is now looked at again](bugs/known_growing_file_cut_short.md). The old limits already held a look at every eighth, so about 7 and 2 of that was new slack. Since mended in part: the second now rises by 13. The first stays, as its count depends on threads. |
| `AccountsTest.marksOfAnyDepth...` | Covered less; mended | Its oracle called a skipped lease a repeat, which was the bug. It now runs only on accounts without gaps. The new property is exact, but has two depths and 52 grants, and no jump of the window. Since mended: `marksAndGapsOfAnyDepth...` has the same seed and workload with gaps on, and passes. |
| `AccountsTest`, four tests of restores | As strict | They now guard the replay of old logs. `ReconcilerTest` and `LedgerRestoreTest` test today's restore, and also require payouts to add up to balances. |
| `AdviceTest.aRequestThatThePlayerHasLeft...` | Was wrong; as strict | It required the false refusal. Now later requests must play, and the old one must bid lowest and end once. |
| `OriginsTest.aClaimShuts...` | Was wrong; as strict | It required a lone restarted origin to trust its disk. The old term is still refused; the new one must be refused first, and taken once confirmed. |
| `OriginsTest.bytesThatControlKnowsNothingOf...` | Was wrong; as strict | It required the deletion that lost data. The bytes must now stay and be counted. |
| `ControlServerTest.aBackupBringsBack...` | As strict | It gives `resume` where it relied on a timeout that was the bug. Its assertions are the same. |
| `RecallTest.whatOnlyTheLastServer...` | Was wrong; as strict | Its set-up raced a write to disk, and now waits for it. Its assertions are the same. |
| `LostDiskTest.replicaFoundedAgain...` | As strict | The replica no longer loads its snapshot. Nothing may be applied or logged, and the snapshot's bytes must stay. |
| `LostDiskTest`, the others | Stricter | They keep their waits, and also ask for the vote. |
| `LedgerClusterTest.twoGroups...` | Was wrong; as strict | It required 3 receipts in a balance of which 4 had been paid. |
| `LedgerClusterTest`, closing without payouts | Stricter | It asserts the new refusal, then the same payout. Its supporting code moved to `LedgerStories`. |
| `LedgerClusterTest.aReceiptThatComesAfter...` | Hid a bug; mended | It tried until a gap was credited, while new groups began with gaps off. They now begin with gaps on, and it asserts once. The wait remains only for a group that an earlier release founded. |
| `RunCreditTest.aBoxThatStartsAfresh...` | Stricter | The same assertion, before and after a reconcile. |
| `SharedAccountsTest` | Was wrong; as strict | It required cutting off a download that might be reading. An idle one must still be cut off. The unknown version is now 5. |
| `CdnTest`, `UrlsTest`, `LiveCdnTest`, segments' bodies | As strict | Each gained a byte that is no text, since text is now refused as media. |
| `KeyRotationTest` | As strict | It asks the origin for both keys' hashes in place of a listing, and requires none. |
| `OriginStoreTest`, `AdminServerTest` | Stricter | They skip less. |
| `OriginOverloadTest`, `BehindRoutersTest` | As strict | The same waits can now be interrupted. |
| `InForceTest`, `TestCluster`, `Stage`, `ScriptedTransport`, `MemoryCluster`, `Disks`, `ChannelTest`, `SaveTrack` | As strict | Set-up only. |
| Tags `real-time` and `whole-machine`, and timeouts | As strict | Tagged tests still run in CI, with less beside them. |

## Checks

| Check | Verdict | Reason |
|---|---|---|
| `CreditRule` | Stricter | An honest receipt may not be rejected, nor expire unpaid. One that the box's disk lost is judged as before. |
| `RequestRule` | Stricter | A pause puts a deadline off, where it used to excuse the request. |
| `RecordReader` | Stricter | It notices a last line that was cut in Hearthcast's own records. |
| The audit's `payouts.py` | As strict | `--accept-replays` names what `reconcile` did unasked. The rules are the same. |

## Adapted cases

| Case | Verdict | Reason |
|---|---|---|
| repeated_close_loses_credit | Stricter | It kills the ledger after the close's first file, which on the old code is the original trigger. `no-latest` leaves the original state on the new code. It also checks the first period, except under `no-payouts`. |
| reconcile_ignores_paid | Stricter | The same comparison, and a refused command can no longer pass for holding. |
| moved_origin_doubles_cap | As strict | It samples through the refusal and the move, with the same limit. An `apply` that succeeds takes the original path. |
| moved_origin_doubles_share | As strict | It measures after the refusal and after the move, with the same limit. An `apply` that succeeds takes the original path. |

The forms that give `--accept-replays` cannot run on 32fec20, which lacks the option, but would catch the bug's return.
Five other scripts had no original to compare with. The cases copied to `tools/known-issues` differ from their originals only in layout and
opening comment; top_rung_returns_late is new.

## Later changes

| Test | Change |
|---|---|
| `KeyRotationTest.everyKeyIsRetired...` | The thief's old certificate is tried as soon as it is retired, and no longer four commands later. The check needs the connection that the thief already has, which the server closes after 30 idle seconds; on a very busy machine it had. The assertion is the same, and earlier. |
| `DashTest.playsInDashJs` | See [its entry](bugs/dash_js_end_is_missed.md). |
