# Anyone could take the watchers' places, and hold up `publish`

From a model tester's reading of the code against its specifications.

**How it showed.** In a test, one poll without credentials held `directory_version_at_watchers` at 0.

**Cause.** A watcher had only a random name.

**Fix.** A new one seals that name with its home's key. An enrolled home can still hold commands up for their 10 s, as it can hold slots.

**Test.** `HomeDirectoryTest.onlyAnEnrolledHomeCanMakeCommandsWaitForIt`.

**Cost.** Homes of 0.5.0 poll, as those of 0.4.0 do, until they are upgraded.
