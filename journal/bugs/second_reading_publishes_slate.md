# Any second reading of an encrypted package is published (open)

This is second_reading_publishes_slate and new_playlist_over_old_segments. **Found by** a model tester of the fixes. Both are new in 540d1d9a.

**How it shows.** `publish` exits with 0 and no notice. If the playlist's URL works once and then gives an unencrypted slate, the title is the slate. If a package that is
encrypted anew is uploaded playlist first, between the two readings, the new playlist goes out over the old segments, and nothing decrypts. A half-written second reading
was published with 4 of 10 segments, and an empty one refused the package. Each of the first two broke in three trials of three, and held at e04b115a.

**Cause.** `Edition.withKeysOfTheFiles` adopts any second reading that lacks one of the first one's keys.

**Not tried.** Adopt it only if it lists the same files, and its key lines differ only in their URLs. Otherwise keep the first, which the check at the end then judges.
That leaves a playlist that is replaced first and keeps its IV.

**Tests.** `KeyChangesTest.aSlateThatFollows...` and `aPackageWhosePlaylistIsReplacedBefore...`, which are expected to fail.
