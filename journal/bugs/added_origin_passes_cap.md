# A restored control gives away the share of an origin that its backup lacks

**Found by** a model tester of the servers, by reading. It is open, and no fix was tried.

**How it shows.** An origin is added after the backup. Control is restored, and resumes while every server that knows of that origin is cut off. The first origin gets the whole cap, beside the second's half.

**Cause.** `ServerSettings.resumedWithout` holds shares only for origins that the restored settings list. A fix must tell such an origin from one on a new host that has yet to start.

**Test.** `RetiringOriginsTest.aRestoredControlLeavesRoomForASilentOriginThatWasAddedAfterItsBackup` is expected to fail.
