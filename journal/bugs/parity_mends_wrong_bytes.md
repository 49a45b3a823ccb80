# A viewer mended a lost packet wrongly, and blamed the box

**Found by** a model tester of credit, on a rough line.

**How it showed.** Two of 1,953 honest uploads counted as corrupt. No player got wrong bytes.

**Cause.** A source halves a wide slice after a timeout. If both the slice and its second half had come, `Reassembly.mend` counted one and folded both.

**Fix.** It folds just the slices that it has counted.

**Test.** `ReassemblyTest` shuffles slices, halves and parity 2,000 times. The second order failed before.
