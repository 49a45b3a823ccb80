# With `--public-urls`, `--leave-keys` left the publisher's token in the key's URL

**Found by** a model tester of the clients.

**How it showed.** A home's playlist had a link that gave the key to anyone.

**Cause.** A public source's link was returned before the flag was looked at.

**Fix.** `--leave-keys` takes the package's parameters out of a public link too.

**Test.** `SourceSecretsTest.aPublicSourcesKeyIsLeftWithoutThePackagesParameters`, seen to fail first.
