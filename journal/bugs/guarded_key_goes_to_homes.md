# A key below a secret folder was copied to every home

**Found by** a model tester of the known suspicions.

**How it showed.** With no flag, a home read the key of a package below `x7Kq9Zp2w`, and of one whose source admitted only the publisher's address.

**Cause.** A key was copied if its folders looked like words and a request without credentials got it. Neither shows that a stranger would.

**Fix.** A private source's key is copied only with `--copy-keys`, also if it is written into a fetched playlist. The rule for plain folders is gone. With `--public-urls`, a key that needs a header, cookie or query is still refused, so the request without them stays.

**Test.** `SourceSecretsTest.aPrivateSourcesKeyIsCopiedOnlyIfAsked`, seen to fail first. It replaces two tests that demanded the copy.

**Cost.** A command that published such a package now needs a flag.
