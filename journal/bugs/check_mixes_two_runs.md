# `check` mixed two runs of one scenario

**Found by** a model tester of the operator's tools.

**How it showed.** Given two sound runs of one scenario and seed, `check` reported four broken promises, and overwrote the first run's report.

**Cause.** Nothing in `run-*.json` told one run from the next.

**Fix.** Each run has an id: random in one process or on one machine, and `--start-at` for a drill on several, whose hosts cannot agree on
anything else. A digest of the scenario and tuning would have missed a plain repeat. Earlier records have no id, and are read as before.

**Cost.** Two records of one seed now differ in that one field.

**Test.** `CheckerTest.twoRunsOfOneScenarioAndSeedAreRefusedAndTheirReportsLeftAlone`.
