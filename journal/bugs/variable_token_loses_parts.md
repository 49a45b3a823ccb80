# A source that passed its token by `QUERYPARAM` got no low latency

**Found by** a model tester of clients and connectors.

**How it showed.** Parts were asked for with the literal `{$token}`, and denied.

**Cause.** `HlsParts` filled in the value for players, and not the one from the playlist's own URL.

**Fix.** It fills in both, as whole segments do.

**Cost.** None.

**Test.** `HlsPartsTest.aVariableFromThePlaylistsUrlHasItsValueThere`.
