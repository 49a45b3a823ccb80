# New folders were not flushed in their parents

**Found by** a model tester of what surrounds the programs: sockets, disks and locales.

**How it showed.** In a trace of system calls, `publish`, `ledger close` and a box's first start confirmed data in folders whose parents had had no `fsync`. No loss was seen on ext4 or btrfs, but POSIX allows it.

**Cause.** `Files.createDirectories` flushes nothing. Only the replicas' `DataDir` knew.

**Fix.** `DurableFiles.createFolder` flushes each new folder's parent, and all product code that keeps data uses it. A thread that finds a folder which another is still making flushes it too. One lock around it was rejected, since a hung disk would then stop writes to the others.

**Test.** `DurableFilesTest`, which reads the flushes from the JDK's flight recorder.

**Cost.** One flush for each new folder.
