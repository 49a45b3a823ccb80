# An in-place title stops when its segments' signed URLs expire

**Found by** `journal/sources.md`, which knew it; a model tester of titles and origins wrote its case. **Open:** no fix has been built.

**How it shows.** Once the signatures expire, segments that are not cached give 503, though the top URL lists fresh ones. The origin says so, and publishing again mends it.

**Cause.** Origins follow the stored URL, and never read manifests.

**Considered.** `publish` cannot tell a signature that lasts from one that expires, so refusing `--in-place` would refuse titles that work. Origins would have to keep each title's top URL, read HLS and DASH as the publisher does,
and store the new links. Holding those in memory would not do for a library whose signatures all expire.

**Fixed beside it.** A URL that was renewed during the publish is [no longer stored expired](in_place_link_gets_wrong_token.md).

**Test.** `tools/known-issues/cases/known_signed_urls_expire.py`, which is expected to fail.
