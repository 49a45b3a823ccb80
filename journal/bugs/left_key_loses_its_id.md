# `--public-urls --leave-keys` took a key server's own parameter

**Found by** a model tester of the sources.

**How it showed.** Under `show.m3u8?id=42`, the keys `key?id=1` and `key?id=2` both became `key`, and nothing played.

**Cause.** The fix for `left_key_keeps_token` knew the package's parameters by name alone.

**Fix.** One goes if it has the package's value too, or a credential's name. Comparing values alone would pass a CDN's signature for each URL, so another value stays only under 8 characters. A longer one is dropped for a key file, and refused for a key server.

**Test.** `SourceSecretsTest.aLeftKeyKeepsItsOwnIdButNoSignature` and `aLeftKeyWhoseIdMayBeASignatureIsRefused`, seen to fail first.

**Later.** An id with the package's name and value still went, and a private source's went by name alone. Now `KeyParameters` asks the key server without the parameter. It goes if that is denied or gives the same key, or if the package itself is denied without it.
A short one that the server needs stays, and the rest is refused. `aLeftKeyKeepsAnIdThatThePackageHasTooIfItsServerNeedsIt` and `aKeyServerThatCannotBeAskedLosesOnlyWhatThePackageIsDeniedWithout` were seen to fail first. It costs up to four requests for each such parameter.
