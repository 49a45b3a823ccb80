# A key's URL was judged by its looks, wrongly in both directions

This is also the entry for `new_key_name_taken_for_stamp`.

**Found by** a model tester of the fixes.

**How it showed.** An unchanged package was refused on every try if its key's path had a session's UUID or a base64 signature. One that was encrypted anew just after its playlist was read, from `film_key_v1.key` to `film_key_v2.key`, was published with the old playlist and did not play.

**Cause.** `NamedKeys` guessed which parts of a URL are stamps. That was the [third pattern to fail](reencrypted_web_package_unplayable.md). The guess was needed because the manifests were read before anything was known of the files.

**Fix.** The pattern is gone. A fetched package that names keys has its manifests read again once its files' sizes, versions and first bytes are known. If they name other keys, the second reading is published, and the files are held to what they were before it.
So the published manifest was read between two looks at the same files. A key's URL that changes later is no change while the files are the same. A new IV or key id still is.

**Tests.** `KeyChangesTest`. Its first three were seen to fail first, and the next two guard what worked.
Its first replaces `SourceBytesTest.aPackageThatIsEncryptedAnewBeforeAnySizeIsAskedForIsRefused`: it has the same rows and three more, and asks for the new playlist where that asked for a refusal.

**Cost.** One more reading of such a package's manifests. If a key's URL has changed by then, each size is asked for twice.

**Since.** That adopted too much. [second_reading_publishes_slate](second_reading_publishes_slate.md) has the present rules, the tests' present names, and what is left.
