# A guarded key was copied because its URI looked like a file

**Found by** `journal/sources.md`, which knew it; a model tester of titles and origins wrote its case.

**How it showed.** Any home got keys from `getkey.cfm`, `key.php/1.key` and `api/keys/1.json`, which the source gave only to subscribers.

**Cause.** The name alone decided, and the key was then fetched with the publisher's credentials.

**Fix.** A key is fetched once more as a stranger would: with no header, cookie or query. A first try used only that answer, which may be another key where the query chooses one. If only the publisher gets it, the package is refused, and the message names `--copy-keys` and `--leave-keys`. More kinds of script are known by name, at any step of the path. A source that admits the publisher by its address cannot be told from an open one; `--leave-keys` is for that.

**Test.** `SourceSecretsTest.aKeyFileThatTheSourceGuardsIsCopiedOnlyOnRequest` and `aScriptStaysAtTheSource`.

**Cost.** A package that lies wholly behind a header or token, key file included, needs one of the options.
