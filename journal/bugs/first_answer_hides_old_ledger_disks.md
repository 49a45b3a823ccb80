# first_answer_hides_old_ledger_disks

**Found by** a model tester of the ledger's fixes.

**How it showed.** Two replicas came back with old disks, and first reached only a scheduler that had been down while the credit was given. Every server that knew of it was up before the group could elect anyone, yet it served without that credit.

**Cause.** A replica asked the other servers only until one of them answered.

**Fix.** It goes on asking until it takes part, and keeps all that it has heard.

**Tests.** `OnlookersTest` shows that a second asking adds to the first. Only the script in `tools/known-issues/fixed` shows that a waiting replica does ask again.
