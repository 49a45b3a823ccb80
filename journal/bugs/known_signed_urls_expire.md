# An in-place title stopped when its segments' signed URLs expired

**Found by** `journal/sources.md`, which knew it; a model tester of titles and origins wrote its case.

**How it showed.** Once the signatures had expired, segments that were not cached gave 503, though the top URL listed fresh ones.

**Cause.** Origins followed the stored URL, and never read manifests.

**Fix.** A title's permit now names its top manifests. When a link is refused or brings other bytes, `FreshUrls` has them read again by the publisher's own code. A file keeps its path under the title however it is signed,
and the title's index says which segments a path holds, so nothing new is stored for each segment. What a fresh URL brings is checked against the signed hash like any other, and the stored URL is still tried when it fails.

Fresh URLs stay in memory, for the titles that were read last, within an eighth of the heap. Storing them was ruled out: they expire as well, and origins would outrank the publisher's links and each other's.
Refusing `--in-place` was ruled out too, since `publish` cannot tell a signature that lasts from one that expires.

**Tests.** `OriginsTest.anInPlaceTitlePlaysOnFromTheFreshUrlsThatItsSourceLists`, seen to fail first. `FreshUrlsTest`, written with the fix, has other forms of signature, swapped files, and the limits.
With the manifests never read again, all its tests were later seen to fail, and without the check of the hash, `otherBytesAtAFreshUrlAreRefused` did.

**Cost.** The first segment after an expiry waits for all the title's manifests; if that takes over 2 s it is refused once. A source that denies everything is also asked for its top manifest every 5 s.
The permit has an optional field, `tops`, which older origins ignore and drop. A title that was put in place earlier is renewed only once it has been published again, which keeps its edition.
A package whose paths change with each reading, so that each publish makes a new edition, is not renewed.

**Fixed beside it.** A URL that was renewed during the publish is [no longer stored expired](in_place_link_gets_wrong_token.md).
