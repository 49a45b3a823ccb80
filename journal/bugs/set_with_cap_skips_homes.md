# `set` did not wait for homes if it also gave the cap

**Found by** a model tester of the operator's tools, as a lead.

**How it showed.** `set --share-percent` or `--fallback`, together with `--cap-mbps`, passed though homes had not confirmed it.

**Cause.** The wait for the cap ended in the wait for servers alone.

**Fix.** Both ways through `set` end in the same wait.

**Test.** `InForceTest.soDoesASetThatGivesTheCapToo`, which failed before.
