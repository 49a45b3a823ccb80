# A title that was published during a retirement did not play

**Found by** a model tester of earlier suspicions.

**How it showed.** `publish` and `rotate-keys --manifest-key --retire` both exited with 0, and no segment played.

**Cause.** The last pass worked from the catalogue as it was at its start.

**Fix.** The command looks again at whatever is new, unfinished or live: before it retires the key, and once origins have heard of that. Retiring only at an unchanged version would never succeed in a busy catalogue.

**Test.** `KeyRotationTest.everyTitleThatIsListedBeforeTheRetirementIsSignedAgain`.

**Cost.** Two short passes.
