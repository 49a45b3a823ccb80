# A package that was encrypted anew was published with its old playlist

**Found by** a model tester of clients and publishing.

**How it showed.** All files were replaced, at the same sizes, after the playlist had been read. `publish` exited with 0, and the title named the old key for the new segments.

**Cause.** After a change of version, segments and copied keys were read twice and compared, but the manifests were not.

**Fix.** After the last segment the manifests are read again, always if they are local, and otherwise once a file's version has changed. Their key URLs, IVs and key ids must still be there.
Comparing whole texts would refuse sources with sessions or ads. For the same reason a difference counts only if a third reading agrees with the second.

**Tests.** `SourceBytesTest.aPackageThatIsEncryptedAnewAfterItsPlaylistWasReadIsRefused`, seen to fail first, and `aKeyUrlAndAnETagThatAreOtherInEveryAnswerAreNoChange`.

**Left.** A fetched package that is replaced between the reading of its manifest and the asking for its sizes, a moment later.
