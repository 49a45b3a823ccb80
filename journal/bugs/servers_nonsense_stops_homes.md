# A server's malformed message stopped a home (K74)

**Found by** a model with a seeded property that spoilt servers' messages and sealed them again. No server is known to send one.

**How it showed.** A home's and an origin's decoders threw, which stops a real process with status 70.

**Cause.** Only shards and the ledger expected a malformed message under a good seal.

**Tried first.** Catching the decoders' exceptions in `Home` and `Origin`. Handlers act while they decode, so that leaves half a message applied. The property then never ended, and the catch was taken back.

**Fix.** `Inbound.frame`, which every core goes through, has `Shapes` check a server's message to its end: block, groups and enums. One that fails is counted as refused, and no handler sees it.

**A wrong guess.** The hang was not the catch's fault, and came back with this fix. A well-formed order named a live edge of 2³¹ − 1, and a relay's `next <= edge` was true for ever. `Edge` no longer believes a number so near the end.

**Cost.** A few comparisons for each datagram. A lie that is well formed is still believed.

**Tests.** `NonsenseTest.aHomeRunsOnAfterAFaultyServersMalformedAnswer`, which was expected to fail, and `everyCoreSurvivesAFaultyServersNonsense`, which hung without the second fix. The ledger's answers are checked too, but that property has no ledger.
`ShapesTest` has those. It failed without the call of `Shapes`, and with a list of verdicts that may be cut short.
