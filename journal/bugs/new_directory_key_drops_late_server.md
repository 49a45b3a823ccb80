# A new directory key dropped a late server's changes

**Found by** a model tester of the operator's tools, control and the ledger.

**How it showed.** Control was restored without one scheduler, which alone knew of a revocation. After `rotate-keys --directory-key --force` the scheduler came back, and overwrote its copy.

**Cause.** A copy under a retired key gives way to any other, since a thief may have signed it. Only a new epoch waited for unheard servers.

**Fix.** The step that retires a directory key waits for them too, by the same `Preconditions.requireAllHeard`. The earlier steps go ahead, so the new key is in use meanwhile. The leader checks this, and not the log, which must still take a retirement that `join.json` brings back after a restore.

**Cost.** After a theft, a server that is gone must first be started empty or replaced, as for the master key.

**Not built.** Control could merge copies under a key that was retired without `--stolen`. That would also cover a server which was left behind at a rotation, and is then the only one to outlive a backup from before it. But it would let a retired key sign master keys into control, and the manual asks for a backup after `rotate-keys`.

**Test.** `LateSettingsTest.theDirectoryKeyIsNotRetiredWhileALateServerHasChangesUnderIt`.
