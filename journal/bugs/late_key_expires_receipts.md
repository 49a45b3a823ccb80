# Receipts expired while the server with their key was away

Found by a model tester who tried the known limits on real processes.

**How it showed.** Control was restored from before a new epoch, and resumed without the one scheduler that had its key. That came back two minutes
later. The key was in force again, but every receipt under it had expired.

**Cause.** `Front` gave a key up once control had lacked it for a minute.

**Fix.** After a restore, `KeyCensus` asks control whether it still awaits any server. The minute runs only once it awaits none, and the ledger has
the directory in which that became so. Until then the receipts wait on their box.

**Cost.** A box sends in order, so its later receipts wait too. If the server is gone for good, the operator has to start it empty or remove it.

**Test.** `KeyCensusTest`.
