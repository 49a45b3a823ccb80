# `apply` took a running origin's share, and everything reported success

**Found by** a model tester of the replicas.

**How it showed.** An origin's `host` was changed from its address to its name. `apply` and `status` exited 0, and the origin sent nothing until it was restarted.

**Cause.** A server that the directory does not list has no share, rightly, since another may have taken its place. But `needsRestart` was false for it, and its health asked only whether it had ever been listed.

**Fix.** A server that is not listed needs a restart and fails `/health`, so `apply` and `status` exit 1 and name it. A scheduler that is listed in another region needs a restart too. Treating a name and an address as one server was rejected: two origins could then use one share.

**Test.** `InForceTest.aServerThatIsNoLongerListedIsUnwellAndNamed`.

**Cost.** The origin still sends nothing until it is restarted. A new server shows `directory_needs_restart` 1 until its `apply`.
