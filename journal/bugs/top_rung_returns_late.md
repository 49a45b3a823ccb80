# The top rung returns late after faults

**Open.**

**Found by** sweeps of random fault schedules in the simulator: seeds 910533 and 910719 of a thousand at 32fec20, and three of another thousand since.

**How it shows.** 40 s after the last fault has healed, viewers still get lower rungs. No promise of the five is broken.

**Cause.** Not traced yet, and no fix has been tried.

**Test.** `tools/known-issues/cases/top_rung_returns_late.py`, which is expected to fail.
