# `publish` confirmed an in-place title's new URLs when only one origin had them

**Found by** a model tester of origins, the cap and sites.

**How it showed.** A title was published from a new store while one of two origins had a full disk. The other lost its disk, and both then read from the old store.

**Cause.** `EditionUpload` judged copies by their hashes, which the old links have too. `OnlyCopies` compared only keys.

**Fix.** After linking anew, an origin holds a segment only if it would read it from the new place with the new headers, so the usual supplying and refusal apply. `apply` does not retire an origin whose links are newer than those of all that stay. An emptied origin compares the links that it has copied with every other origin's, since it may have taken old ones.

**Not chosen.** Comparing the title's stamp: an origin that missed one batch and took the next has the newest stamp and some old URLs.

**Cost.** Publishing an in-place title again reads its links back from each origin, about 1 KB a segment.

**Later.** [The catalogue tells](lost_last_change_looks_healthy.md) of links that `--one-copy` has left on a silent origin.

**Test.** `OriginUploadsTest.newUrlsAreConfirmedOnlyOnceASecondOriginHasTakenThem` and `RecordingsTest.theOnlyOriginWithAnInPlaceTitlesNewUrlsIsNotRetired`. A first test stopped the second origin, and passed without the fix: the bug needs one that answers with its old links.
