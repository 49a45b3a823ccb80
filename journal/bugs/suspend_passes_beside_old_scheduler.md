# `suspend` passed beside a scheduler that ignores it

**Found by** a model tester of the operator's tools, control and the ledger. The same gap in `isps load` was a lead from reading.

**How it showed.** A scheduler of 0.6.0 was out of reach as `suspend` began, and back as it ended. The command exited with 0, and the box went on lending.

**Cause.** One survey looked for older servers, and another for the version. A server that missed the first passed the second.

**Fix.** The survey that confirms a change also tells which servers are older. `suspend`, `isps load`, the first `tokens` and the fill limits each say whom they need, and `OperatorCommand` judges. `status` names such a scheduler too. A scheduler that is silent only while its homes are waited for is now named as well.

**Cost.** `set --fill-hours` and `--fill-mbps` exit with 1 beside a scheduler of 0.6.0.

**Test.** `InForceTest.anOlderSchedulerThatIsSilentOnlyAsTheCommandBeginsFailsIt` and `aSchedulerThatIsSilentOnlyWhileItsHomesAreWaitedForIsNamed`.
