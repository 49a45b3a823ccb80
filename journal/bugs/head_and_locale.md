# `HEAD /health` was 404, and commands printed numbers in the operator's locale

**Found by** a model tester of what surrounds the programs.

**How it showed.** A checker that uses `HEAD` saw every server as down. `titles` gave `0,000000` in German, and `explain` a box's id in Arabic digits.

**Cause and fix.** The route was for `GET` alone, and now takes both. Formats used the default locale, which every command now sets to the neutral one.

**Tests.** `ListenerTest.aCheckerMayAskWithHead` and `ExplainTest.numbersDoNotFollowTheOperatorsLocale`, seen to fail first.
