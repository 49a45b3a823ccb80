# A fetched package that was encrypted anew was still published with its old playlist

**Found by** a model tester of clients and publishing.

**How it showed.** `publish` exited with 0, and the title did not decrypt. Either the package was swapped between its playlist and its first size, or in mid-upload at a source without ETags or dates.

**Cause.** A fetched package's manifests were read again only if two versions of a file differed.

**Fix.** They are always read again at the end if they name a key. A file whose first bytes are not those that came with its size is in doubt too, so every segment is read again, encrypted or not.
While the files are known to be the same, a new stamp in a key's URL, or a session with other ads, is no change. That narrows [stamped_key_url_refused](stamped_key_url_refused.md), which excused any new URL.

**Tests.** `KeyChangesTest.aPackageThatIsEncryptedAnewBeforeAnySize...` and `SourceBytesTest.aSourceWithoutVersionsThatChanges...`, seen to fail first. `aNewStampInAKeysUrl...` and `aSessionWithOtherAds...` guard the other side.

**Two bugs in that fix,** found by a model tester of the fixes.

- `stamped_key_url_refuses_package`: an unchanged package was refused if its key's path was signed, or its source had no versions. A long run with a digit in an HTTP URL's path is now a stamp too. Where there are no versions, a new stamp has every segment read again instead. Two more rows of `aNewStampInAKeysUrlIsNoChangeWhileNoFileIsTouched` were seen to fail first.
- `new_key_id_taken_for_stamp`: `?kid=UUID` passed for a stamp. A UUID, or a value under a name such as `id` or `kid`, now never does. Its rows of the first test were written with the fix.

**Cost.** One more reading of an encrypted package's manifests, and of all its segments if its source has no versions and a stamp has changed.

**Two more** followed, and the looks of a URL no longer count. [signed_key_path_refuses_package](signed_key_path_refuses_package.md) has the present rule, and what is left.
