# Clones of a disk expired each other's receipts

Found by a model tester who tried the known limits on real processes.

**How it showed.** Two boxes on clones of one image reached different schedulers. Both lent, both were healthy, and 66 of 113 MB were credited.

**Cause.** The ledger forgot a term on crediting a higher one, and told neither box of the other.

**Fix.** It [keeps several starts open](../several-starts.md), and tells the earlier, which stands back. That entry has the costs.

**Left.** Both lend until each has had a receipt credited, so the slots of one id are passed for that long. The same entry says why.

**Tests.** `ClonesTest`.
