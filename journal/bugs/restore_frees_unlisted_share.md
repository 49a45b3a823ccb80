# A restored control gave away the share of an origin that nobody listed

**Found by** one failure of `RestoreWitnessesTest.butTheyCannotRuleOut...` under load. The race was the product's.

**How it showed.** Control resumed and rightly left room for the unknown origin, and at once took that back, while the origin was still calling. The cap could then be passed.

**Cause.** Control looks every 5 s for a call with a later version than its own. That timer ran from the process's start, so after a slow restore the first look came at once. The origin had yet to refuse the new directory, and its last call was below the version that the restore had skipped to.
By reading, a quick restore could also resume before the origin's first call had arrived.

**Fix.** The 5 s begin when a leader first sees the restore. A restore that hears no informed majority listens for 2 s from its start.

**Cost.** Up to 2 s, in such a restore.

**Test.** The same test, now also with a server that returns after 6 s. Without the first fix that failed in one run of three. The second has no test of its own.
