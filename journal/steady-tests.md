# Tests that could fail by chance

A model read the tests of 0.5.0, and listed seven. No limit, workload or seed was changed.

| | Test | Cause | Change |
|---|---|---|---|
| T1, K144 | `InForceTest.aPurgeThatIsKilled...` | It looked for a note every 20 ms, and then required the command to be running still | A stand-in ledger repeats the command from inside its answer to the first |
| T2, K146 | `DrillTest` | Its figures need the whole machine | A miss now says if the machine was saturated. It fails all the same. |
| T3 | Two of `BrowserTest` | Chromium might not stall, beside tests that fill every core | They are tagged `real-time` |
| T4 | `DirectoryUnderCapTest` | A reply could wait 3.4 s of a home's 4; the test read its clock later than the limiter | The longest wait is 2.8 s, and seconds are judged by the limiter's own readings |
| T5 | `DemoTest`, after `unpublish` | [The product](bugs/unpublish_passes_before_homes_hear.md) | |
| T6, K150 | `PlacementBenchTest` | `wrong_pair` came only with [unreleased work](unreleased-work.md). An order that is 1 s late counts as `wrong_segment`. | A grant is wrong only if its order has still not come at the end, and the generator's sockets dropped nothing. `MixedRoutersTest` checks orders and reach in virtual time. |
| T7 | `DemoTest`, the boxes' disks | A file was renamed between being listed and being read | `BusyFolder` begins again, so it skips none |

With T4 went T21: that test counted its own interrupted calls as refusals, and now counts only those from before it closes.

## A dead process's id

`DemoTest.titlesAndCreditSurviveARestart` failed twice in whole runs of the tests. The second time only its name was kept, so the cause is inferred, and the queue now repeats each failure's first lines at its end.
The test requires that no process of the demo outlives it, and looked them up by id. An earlier test had killed a box a minute before. Linux finds threads by such ids too, has 32,768 of them, and reuses them within that time:
on a busy machine, 22% of random ids gave a live handle. The first mending only moved the look-up to before the demo's stop, which was still after the box's death. The handles are now taken when the demo is ready, while all are alive.
