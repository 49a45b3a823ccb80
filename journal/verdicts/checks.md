# Verdicts: the checks

| Id | Verdict | Evidence |
|---|---|---|
| K12 | Not a bug | The expired receipts are the scenario's replays. `town-blackout` counted 9, while its record has all 72,746 receipts acknowledged, and as many were credited. Without `replay_rate` none expires. |
| K47 | Not a bug of this code | It was seen only on [unreleased work](../unreleased-work.md), where it is still untraced. `PlacementBenchTest` and the new `MixedRoutersTest` pass, and the second catches a [planted](../planted-faults.md) wrong pair. |
| K50, pay over playback | Not a bug | Verified bytes are paid whether or not they are played (docs/ledger.md). On a starved machine, the audit's `drill` had 18,797 acknowledgements, and each receipt was for just what its holder proved. |
| K50, a lost report; bytes that no player got | Open | [Both are reproduced](../bugs/played_figures_are_inexact.md) by tests that are expected to fail. No fix was built. |
| K50, a cut between rows; a host left out | Fixed | `CutRecordTest`; [the entry](../bugs/check_passes_cut_between_rows.md) |
| K79 | Fixed | `DrillTest.aFolderThatAnotherRunIsUsingIsLeftAlone`; [the entry](../bugs/second_drill_deletes_first.md) |
| K147 | Open | Both tests are seeded and in virtual time, so only a change of code can flip them. The cause is the known issue `top_rung_returns_late`, for which no new fix was tried. Thirty new seeds passed. |
| K148, congestion | Open | Under three other seeds, 173 of `PeerCongestionTest`'s 174 runs passed. One left the household 77% for 80%, and is now `norDoesItWithOtherDraws`, expected to fail. No fix was tried. |
| K148, `OverloadTest` | Not reached | It passes at 1489b13f. Other seeds were not tried. |
| K150 | Not a bug of this code | `PlacementBenchTest`, `OldLogsTest` and `RelaysTest` passed in the whole suite at 1489b13f. `JoinersTest` is only in the unreleased work. |
| K151 | Not reached | The upgrade audit was not run. |
| K153 | Not a bug | At 1489b13f the whole suite listed 14 tests as skipped. Each is an expected failure, and none lacked anything of the machine. |
