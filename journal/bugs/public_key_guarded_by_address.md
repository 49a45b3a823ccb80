# With `--public-urls`, a key that only the publisher's address may fetch was copied (K51, K139)

**Found by** reading what `guarded_key_goes_to_homes` had left.

**How it showed.** Every enrolled home could fetch the key, with no flag that speaks of keys.

**Cause.** A request without credentials was taken for a stranger's, though it came from the publisher's address.

**Fix.** No fetched key is copied without `--copy-keys`. The request without credentials, and the rule for redirects, are gone. An origin that renews an in-place title's URLs is exempt, since no home gets that reading.

**Rejected.** Sending players to the source unasked would publish a title that cannot be played, if the key is guarded.

**Test.** `SourceSecretsTest.soIsAPublicOnesSinceItsSourceMayAdmitThePublisherByItsAddress`, seen to fail first. It replaces one that demanded the copy. Tests of other things that publish such a key now ask for it.

**Cost.** A command that published a public package with a key file needs a flag.
