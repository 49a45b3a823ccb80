# Segments whose names were never reused lost the fallback

**Found by** a model tester of sources. It came with [the fix for reused names](expired_name_is_reused.md).

**How it showed.** Once 256 random names had expired, every segment had a version. With the servers down, each got 503 in place of a redirect. So did all names that a restarted encoder used again long after.

**Cause.** The gateway took any version to mean that the fallback has another content under that name.

**Fix.** It redirects if the last index that it has lists that version, and neither the one before nor the one after.

**Test.** `LiveChangesTest.aNameWithAVersionGoesToTheFallbackUnlessItIsKnownToHaveAnotherContent`.
