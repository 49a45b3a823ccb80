# A long title, or one on a slow line, was never committed

Also slow_line_last_check_times_out.

**Found by** a model tester of titles and publishing.

**How it showed.** Every segment was stored, and then the last check failed for two minutes: its answer passed 64 MiB, or took over 25 s.

**Cause.** It fetched every signed manifest, 624 bytes each, in one call.

**Fix.** `POST /origin/hashes` answers for 512 keys at a time, with 40 bytes each. The publisher names the keys, since paging by position
would list the title's folders for every page. Signing again for a key's retirement made the same call, and now pages through the manifests.

**Cost.** Origins have to be upgraded before those who publish on demand.

**Test.** `OriginUploadsTest.hashesComeInAnswersOfABoundedSizeAndFromEachOriginApart`.
