# A starved box sent for longer than a lease

**Found by** a model tester of the core under faults.

**How it showed.** Four leases of 6,390 sent for too long, two of them for 4.45 s, at a load of up to 654 on 32 cores.

**Cause.** Probably starvation; the records were not traced. By reading, a lease's end was an ordinary timer, which waits behind the pulls that have queued up.

**Fix.** It is an urgent timer, as a request's deadline is.

**Left.** A box that did not run at all at a lease's end may still send the rest of one chunk when it does. The slot is not free before that.

**Tests.** `SlotsTest.aLeaseEndsAheadOfItsBoxsBacklog`, seen to fail without the fix.
