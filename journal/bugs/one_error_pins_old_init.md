# One failed request pinned the old initialisation segment

**Found by** a model tester of clients and publishing.

**Showed:** After one 503 for `init.mp4?v=2`, all later segments came with the first version.

**Cause:** A tag that could not be read kept the bytes of any earlier tag with the same text, and that text has no query.

**Fix:** New segments wait for a fetched key or map that cannot be read.

**Test:** `LiveFieldTest.segmentsWaitForTheirNewMapWhenItFailsOnce`.
