# A title that was published during `apply` was retired with its origins

**Found by** a model tester of the operator's tools with several regions and origins. The reverse order was a lead from reading.

**How it showed.** `apply` checked the catalogue, a film was published on the origins to be retired, and `apply` went on. Both exited with 0.

**Cause.** Neither command's commit depended on what it had checked.

**Fix.** Both are now a `Command.OfCopies`, which the log refuses if its ground has gone. A retirement carries a digest of the origins and playable editions, and on refusal `apply` checks what is new and tries again, up to 20 times. A publish carries the origins on which it counted copies, and on refusal counts and sends again.

**Cost.** Both need format 4 of the log, so no origin is retired until all of control is upgraded.

**Not chosen.** The directory's version as the condition: shares of the cap and looked-up names change it too, the latter within the same command. Checking drafts as well: origins do not repair them, so an abandoned one would block every retirement.

**Test.** `OnlyCopiesTest.aTitleThatIsPublishedDuringTheCheckIsCheckedToo` and `aTitleWhoseHolderIsRetiredJustBeforeItIsListedIsSentAgain`.
