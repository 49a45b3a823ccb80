# A restore listed a title that only a retired manifest key had signed

**Found by** a model tester of the fixes to restores.

**How it showed.** After `control backup`, `unpublish`, a new manifest key and `--retire`, a restore of control listed the title again, and its segments got 503.

**Cause.** `KeyReplacement.editions` left out withdrawn editions, which origins keep and a restore can list again.

**Fix.** They are signed again too. **Cost.** `--retire` takes longer by as much.

**Test.** `KeyRotationTest.anUnpublishedTitleIsSignedAgainSinceARestoreMayListIt`, seen to fail first.
