# Moving a fallback gave a replaced edition another edition's files

**Found by** a model tester of the fixes to the home.

**How it showed.** A title was published again, and its fallback then pointed at a second CDN. URLs of the old edition were redirected to the first CDN, which had the new one's files.

**Cause.** The fix for [fallback_swaps_edition](fallback_swaps_edition.md) asked whether a later edition has the folder now, not whether one ever had it. Deleting a middle edition had the same effect.

**Fix.** A replaced edition has no fallback. Every successor inherits the folder, and a move to a second CDN takes the same commands as a folder for each edition, so the two cannot be told apart.

**Test.** `RolesTest.aReplacedEditionHasNoFallbackWhereverTheLatestMoves`. It replaces `aReplacedEditionHasNoFallbackWhereALaterOneHasItsFolder`, whose last assertion expected the old folder back.

**Cost.** Even with a folder for each edition, a player that is finishing a replaced one gets 503 while its home is cut off, and plays from Hearthcast if its home is outside the share.
