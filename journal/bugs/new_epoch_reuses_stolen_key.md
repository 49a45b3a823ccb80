# A new epoch used a key that had long been on every server

Found by a model tester of keys and upgrades.

**How it showed.** A routine `rotate-keys` was refused because a server was down. Later a server was taken, and the manual's steps left the key on
its disk as the only master key.

**Cause.** `PrepareEpoch` kept a key that had been prepared before, and threw the new one away.

**Fix.** If a key is prepared, the leader stores `PrepareFreshEpoch`, which replaces it. No home has used that one. Stored entries replay
as before, and an older command line gets the fix too.

**Elsewhere.** Replacing a certificate or a signing key takes two runs by design, with the operator copying a file between them, so the second
cannot start afresh. It now says that its key is from an earlier run, and to replace it again if a server has been taken since.

**Cost.** A new entry, at which an earlier release stops.

**Test.** `ControlServerTest.aRotationNeverUsesTheKeyOfOneThatWasCutShort`.
