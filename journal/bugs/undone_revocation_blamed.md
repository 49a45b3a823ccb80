# An outage was reported as `REVOKED` after `revoke --undo`

**Found by** a model tester of the fixes to the home, from reading.

**Cause.** `Fetcher` put schedulers' silence down to a revocation until the home had played again, in case the directory had only stopped naming it.

**Fix.** That memory is gone. A real home's directory has since learnt to keep its own revocation, however long ago, and to ask a server when the head is full.

**Test.** `PassingMissesTest.aRevocationThatWasUndoneIsNotBlamedForAnOutage`, seen to fail first.
`OldDirectoryTest.aRevokedHomeThatTheDirectoryNoLongerNames...` has a stand-in directory that forgets, and asserted this very guess. It now expects `NO_SCHEDULER` there, and still that nothing plays.
