# starting_control_fails_health

**Found by** a model tester of recent fixes. No release had it.

**How it showed.** A control replica that was polled as it started answered `/health` with 500.

**Cause.** The check of its directory had come to use the replica, and was registered before that existed.

**Fix.** It is registered last. Until then the server is unwell anyway, since it has not finished starting.

**Test.** Only the script in `tools/known-issues/fixed`. The window lies within a constructor, where no test can hold it open.
