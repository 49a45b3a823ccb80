# A busy home never took up its new key

**Found by** model testers of keys and of players. Covers busy_home_keeps_old_key and busy_viewer_keeps_old_key.

**How it showed.** A home that always had a request open kept its old key, and was shut out at `--retire`.

**Cause.** `HomeHost` waited without limit for a moment with no request. Two rotations started two such waits, and the older key could win.

**Fix.** It waits 4 s at most, and then gives the open requests to the new core with their own deadlines. Holding new requests while the old core drains was rejected: one request may last a minute, and those held would all expire. There is one wait, for the latest key.

**Test.** `KeyChangeTest`.

**Cost.** A request that is moved loses the chunks it had, once for each rotation.
