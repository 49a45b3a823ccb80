# Replacing the admin token stopped every live channel

**Found by** a model tester of keys.

**Showed:** Publishers exited once the origins had restarted. One that was started meanwhile lost its checking thread, and waited for good.

**Cause:** The token was read once, and a 401 was bad input like any other.

**Fix:** A 401 is `Unauthorized`. `AdminTokens` shows each server the token that it last accepted, and reads the file again when that is refused. Clients of control and of the origins pass over a server that refuses. A publisher that control has once accepted tries again.

**Test:** `AdminTokenTest`; `StandbyTest.aRunningPublisherOutwaitsARefusal` and `aTokenThatControlRefusesIsBadInputOnlyAtTheFirstStart`.

Making a 401 an `IOException` was considered. Every command with a wrong token would then retry for 30 s, and exit with 1.
