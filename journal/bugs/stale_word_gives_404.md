# A look-up took a stale scheduler's word while another had yet to answer

**Found by** a model tester of the fixes, from reading. The fix for [silent_control_stalls_homes](silent_control_stalls_homes.md) brought it in.

**How it showed.** In a test, one scheduler was cut off from control and the other was slow. A title that the slow one had was unknown after 0.5 s, which the gateway answers with 404.

**Cause.** The half second that was meant for control's silent hosts ran from the first answer, and so covered the other schedulers too.

**Fix.** A stale answer counts for a look-up only when the other schedulers have answered or timed out, and control has had its half second. Until then the look-up waits, and refuses after its 3 s.

**Test.** `HomeSourcesTest.aStaleSchedulersWordIsNotFinalWhileAnotherHasYetToAnswer`, seen to fail first.

**Cost.** With control down and a scheduler silent, a misspelt name may take 4 s, or get 503. A home that reaches only stale schedulers, and no prompt replica of control, still goes by their word: it cannot tell that from control being down.
