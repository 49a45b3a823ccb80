# A token in a place that the publisher does not know reaches homes

**Found by** the reading behind [token_in_key_uri](token_in_key_uri.md). **Open.**

**How it shows.** A token in a vendor's own tag, in a file's own name, or one that is short or like a word and has an innocent parameter name, passes into the index that every home gets.
The top URL's token is also sent to a mirror on another allowed host.

**Cause.** `WaysOut` knows links by their tags and attributes, and `UrlTokens` knows tokens by their shape and by where the package's own URLs carry them.

**Next.** Search each outgoing manifest, last of all, for the values that the package's URLs carry, and refuse it if one is left.

**Test.** `SourceSecretsTest.aTokenInAnUnknownTagIsHidden`, which is expected to fail.
