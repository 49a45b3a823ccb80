# The library gave another title's video for one that an application had kept

**Found by** a model tester of earlier suspicions.

**How it showed.** After two restores, five of six kept titles gave other bytes as verified.

**Cause.** A key holds an id and no nonce, and was verified against whichever title had that id.

**Fix.** `GivenIds` binds each id to its edition for the client's life, and checks before and after each fetch. A second edition under that id is shown under a spare one. Refusing the id altogether would keep the new title from playing, and a `Title` argument would break every application.

**Test.** `GivenIdsTest`, a seeded model of restores.

**Cost.** About 80 bytes for each title that an application has seen. Ids that it stores across clients are not covered.
