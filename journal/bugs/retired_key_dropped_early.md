# A retired key was dropped before its 30 days

Found by a model tester of keys and upgrades.

**How it showed.** After 65 rotations with routine retirements, a box that had been off returned with 41 receipts, and none was credited.

**Cause.** `Retirement.routine` keeps the newest 64 keys, whatever their age. More cannot be kept for long, since epochs wrap at 256.

**Fix.** Control refuses a routine retirement that would drop a younger key, and says when there will be room. The refusal comes before the log,
so stored entries replay as before. `--retire --stolen` is never refused.

**Cost.** At most 64 epochs can be retired in 30 days.

**Test.** `ControlServerTest.aRetirementThatWouldDropAYoungKeyIsRefused`.
