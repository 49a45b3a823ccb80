# One replica with the old admin token crashed every ledger command

**Found by** a model tester of the ledger's payouts.

**Showed:** `export`, `close` and `backup` died with a stack trace, though the leader accepted the token.

**Cause:** A probe's 401 was not caught, and came out wrapped in an exception that nothing knew.

**Fix:** A replica that refuses the token is passed over, and named if no leader is found. If none answers otherwise, the refusal ends the command with status 2. So a restore does not take such a group for stopped.

**Test:** `LedgerGroupTest`.
