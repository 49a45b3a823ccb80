# A server's malformed message stops a home

**Open.** K74, shown by a model with a seeded property that spoilt servers' messages and sealed them again. No server is known to send one.

**How it showed.** A home's and an origin's decoders threw, which stops a real process with status 70.

**Cause.** Only shards and the ledger expect a malformed message under a good seal.

**Tried.** Catching the decoders' exceptions in `Home` and `Origin`, as `Shard` does. The property then did not end within 170 s, which was not traced. Handlers act while they decode, so a catch leaves half a message applied, and a restart is safer than that. It was taken back. A fix has to check a whole message first.

**Test.** `NonsenseTest.aHomeRunsOnAfterAFaultyServersMalformedAnswer`, expected to fail.
