# A disk that hung stopped a node from following the directory

**Found by** a model tester of the core under faults, after an earlier one had read it in the code.

**How it showed.** With `fsync` blocked, a box took one more version and never polled again. It refused new titles as `NO_SCHEDULER`, played on after `revoke`, and passed its health check.

**Cause.** The polling thread wrote each version itself, under the lock that every other poll needs. Servers did the same.

**Fix.** The directory, the rotations of keys and a home's own revocation are written by `LateWrites`, in order, and only the latest of each. A home keeps new pages in memory until they are stored,
and reads its page files only when it has no directory. A write that takes over 10 s fails `/health`. Commands still wait for a server's stored version.

**Cost.** One thread in each process. A home holds the bytes of its first directory, 1.6 MB for 20,000 titles, until they are written, and fetches them again if it stops before that.

**Tests.** `HomeDirectoryTest.aHomeFollowsTheDirectoryWithoutWaitingForItsDisk`, seen to fail first, and `LateWritesTest`.
