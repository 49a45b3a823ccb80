# `init` replaced a user's cluster.toml

**Found by** a model tester of the operator's tools.

**How it showed.** `init --cluster prod` without `--config` replaced a typed `prod/cluster.toml` with the loopback layout. `demo --dir` did the same, and overwrote files in `sample/`.

**Cause.** `ClusterDir.create` guarded keys and data, but not that file.

**Fix.** It refuses when the file has other text, and names `--config`. Using the file unasked was rejected, since it may be left from another cluster. The demo writes each file of its sample whole, and refuses one that differs.

**Test.** `CommandLineTest.initNeverReplacesAClusterFileThatItWasNotGiven` and `SampleTest`.

**Cost.** None.
