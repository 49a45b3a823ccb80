# `--public-urls --leave-keys` took a key server's own parameter

**Found by** a model tester of the sources.

**How it showed.** Under `show.m3u8?id=42`, the keys `key?id=1` and `key?id=2` both became `key`, and nothing played.

**Cause.** The fix for `left_key_keeps_token` knew the package's parameters by name alone.

**Fix.** One goes if it has the package's value too, or a credential's name. Comparing values alone would pass a CDN's signature for each URL, so another value stays only under 8 characters. A longer one is dropped for a key file, and refused for a key server.

**Test.** `SourceSecretsTest.aLeftKeyKeepsItsOwnIdButNoSignature` and `aLeftKeyWhoseIdMayBeASignatureIsRefused`, seen to fail first.

**Still open.** An id with both the package's name and its value still goes. A private source's parameters still go by name.
