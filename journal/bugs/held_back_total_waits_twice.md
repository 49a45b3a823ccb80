# A total that had been held back waited for the pause between batches too

**Found by** seed 124 of `RandomTrialTest`, once changes to viewers had dealt the dice anew.

**How it showed.** Two receipts were still unanswered 120 s after viewing had ended. Nothing was lost.

**Cause.** The box had begun a new term, whose receipts waited about 97 s for the old term's grants. The old term's last batch left just before that, and totals go no sooner than 25 s after a batch.

**Fix.** A total that has waited 90 s goes as soon as it is free.

**Test.** That seed, which was seen to fail without the fix.
