# Two short spells without a key expired its receipts

**Found by** a model tester of the ledger, from reading. K15.

**How it showed.** In a test, a front lacked a key for a few seconds. When it next lacked it, minutes later, it expired the receipt at once.

**Cause.** The minute of patience ran from the first time that the key was ever missed.

**Fix.** It begins again after a minute in which no receipt asked for that key. A waiting box asks more often than that.

**Test.** `RunCreditTest.twoShortSpellsWithoutAKeyDoNotAddUpToItsLoss`, seen to fail first.
