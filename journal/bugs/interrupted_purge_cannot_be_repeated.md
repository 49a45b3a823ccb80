# A `purge` that was interrupted could not be repeated

**Found by** a model tester of the operator's tools. It is what [the fix for a repeated purge](repeated_purge_is_refused.md) left.

**How it showed.** With an origin silent, `purge` got SIGTERM while it waited. The repeat exited with 2, as for a mistyped name. The bytes were still deleted.

**Cause.** The note was written after the wait.

**Fix.** It is written as soon as control has stored the purge.

**Not chosen.** Writing it before control is asked would also cover an answer that is lost. But a mistyped name that is interrupted while control is away would then pass when it is repeated.

**Test.** `InForceTest.aPurgeThatIsKilledWhileItWaitsCanBeRepeated`, seen to fail first.

**Cost.** Every purge writes the note, so one from a read-only cluster folder warns even if it passes.
