# A player went to the fallback without the query that chose its file

**Found by** a model tester of the known suspicions.

**How it showed.** A playlist listed `s0.ts?lang=fr`. With the servers down, the gateway redirected to `s0.ts`, which was English.

**Cause.** A public file kept its path whatever its query did, and the gateway takes a kept path to be the same file at the fallback.

**Fix.** `ChoosingQueries` asks the source for a few of each manifest's files without each parameter. If it gives other bytes, the files get names under `hearthcast-files/`, which are never redirected. A parameter without which it refuses is a token, and changes nothing.

**Test.** `SourceBytesTest.aPublicFileThatItsQueryChoosesHasANameThatLeadsToNoFallback`, seen to fail first.

**Not done.** Renaming every file with a query would take the fallback from every signed package. Passing the query on could give homes a token.

**Cost.** Such a title has no fallback in mid-play. A parameter takes up to twelve requests for each of its first eight values in a manifest.

**Still open.** A parameter that changes none of its first three files is missed.
