# `revoke` and `purge` exited with 0 while a silent server lacked them

**Found by** a model that listed the manual's weak promises.

**How it showed.** The command named the server and passed. A scheduler that was only cut off went on granting to the revoked home, and a script could not tell.

**Cause.** [Every command passed on silence](../in-force.md), so that publishing would not stop for one origin that is down.

**Fix.** The commands that take something away for safety's sake exit with 1 while any server but a control replica is silent: `revoke` and `purge`.
The change is stored either way. `rotate-keys --retire --stolen` was among them at first, which stopped `new_epoch_reuses_stolen_key` from running: after a theft, the server that was taken is off on purpose.

**Cost.** A script that runs them while a server is down now sees a failure.

**Left open.** A model tester of the fixes saw that a repeated `purge` finds no such title and exits with 2, so only `status` says that it has arrived. Control keeps a purged title's id and not its name, and cannot tell
a repeat from a mistyped name, which must fail. Keeping the names would change the catalogue's pages, and was not tried. `InForceTest.aPurgeThatASilentServerFailed...` is expected to fail.

**Tests.** `InForceTest.whatShutsAHomeOrATitleOutFailsWhileAServerIsSilent`, seen to fail first. `onlyAnIdThatWasGivenOutCanBeRevoked` revoked with only control running, and now starts the other servers.
`MonitoringTest.theDemoStartsWithATinyCap...` purges while the origin is dead, and now asks that the change is stored, as it did for the cap.
