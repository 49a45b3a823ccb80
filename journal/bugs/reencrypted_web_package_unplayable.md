# A fetched package that was encrypted anew was still published with its old playlist

**Found by** a model tester of clients and publishing.

**How it showed.** `publish` exited with 0, and the title did not decrypt. Either the package was swapped between its playlist and its first size, or in mid-upload at a source without ETags or dates.

**Cause.** A fetched package's manifests were read again only if two versions of a file differed.

**Fix.** They are always read again at the end if they name a key. A file whose first bytes are not those that came with its size is in doubt too, so every segment is read again, encrypted or not.
While the files are known to be the same, a new stamp in a key's URL, or a session with other ads, is no change. That narrows [stamped_key_url_refused](stamped_key_url_refused.md), which excused any new URL.

**Tests.** `SourceBytesTest.aPackageThatIsEncryptedAnewBeforeAnySize...` and `aSourceWithoutVersionsThatChanges...`, seen to fail first. `aNewStampInAKeysUrl...` and `aSessionWithOtherAds...` guard the other side.

**Cost.** One more reading of an encrypted package's manifests. A source without versions, with sample encryption and a stamp in its key's URL, is now refused when the stamp changes during the upload.

**Left.** A swap between the playlist and the first size goes unnoticed if it changes only a long value in the key's query, and no IV or key id. That is what a stamp looks like.
