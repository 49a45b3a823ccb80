# A change counted as in force on a server that had not stored it

**Found by** a model tester of what surrounds the programs: sockets, disks and locales.

**How it showed.** A scheduler's disk was full. `revoke` and `status` exited 0. After a crash and a start with nobody in reach, the scheduler served the revoked home.

**Cause.** `Rollout` judged by the version in memory, and a failed write of the directory was only logged.

**Fix.** Servers report `directory_stored_version`, and `Rollout` waits for it, so every command and key rotation names a server that has not stored the change. `/health` fails until a write succeeds. The server still uses the new directory meanwhile, which is safer than the old one.

**Test.** `InForceTest.aChangeIsNotInForceOnAServerThatCannotStoreIt`.

**Cost.** Commands wait for one more flush, and exit 1 while any server's disk is full.
