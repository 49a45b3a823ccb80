# An origin that was moved while its host was off takes its old share back when the host boots

**Found by** a model tester of the fixes to restores. **Open:** no fix has been tried.

**Kind:** the cap is broken for as long as a cut lasts.

**Promise:** B5, F1 and F15.

**Trigger:** a site with one origin and most witnesses (here the ledger and one scheduler) is cut off from control, and the origin's host is off. The operator moves it with `apply --stopped`, which is true, and exits 0. The old host boots and starts its origin as usual.

**Seen:** the old origin starts, says `ok`, and sends its full share. Under a cap of 20 Mbps the three sent 26.3 for 20 s, and viewers verified 21.5. Broke in 2 of 2 runs; the second sent 29.1, and viewers verified 24.1. In that cluster, once the site had heard of the move, the old origin sent nothing under the same cut. The `control` argument itself was not run.

**Cause** (read): an origin starts without control if most witnesses know nothing newer (`Witnesses.knowNothingNewer`). That is safe for a lowered share, which stays held until most witnesses have it. A move passes the share on at once and waits for no witness; `MovedOrigins` looks only at the old process at that moment.

**Brought in by the changes?** No: c7792db8 leaves this way open, and its journal entry does not list it.

**A fix might** let the new address send only once most witnesses have the version that moved it.

**Test.** `tools/known-issues/cases/moved_origin_restarts_with_share.py`, which is expected to fail.
