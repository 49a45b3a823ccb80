# An origin whose temporary folder was mounted noexec broke the cap

**Found by** a model tester of the hosts that the product runs on.

**How it showed.** After each short partition, the busiest second was up to 22% over the cap. The origin said that it was healthy.

**Cause.** Netty unpacks its epoll library into the temporary folder, and could not load it from there. `Loop` then fell back to NIO without a word, where the pacer
cannot see what waits in a socket. Each socket filled during the partition, and all of it left at once. A full or read-only folder did the same, and schedulers lost their batching.

**Fix.** Builds and releases hold the library unpacked, in `native`, and the launcher and child processes load it from there. An origin on Linux that still cannot load it refuses to start, and says why.
The data folder was not chosen for it, since that may be mounted noexec too. The folder that holds the Java runtime cannot be.

**Cost.** No origin runs on Linux on a processor other than x86-64 or ARM64.

**Tests.** `ReleaseTest.itRunsTheDemoWithNoJavaInReach` looks where each process has loaded it from, and `LoopTest.onLinuxALoopThatCannotSeeIntoItsSocketsIsRefusedForTheCap`.
