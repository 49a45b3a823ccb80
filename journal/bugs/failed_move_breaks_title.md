# A failed move broke an in-place title

**Found by** a model tester of titles and publishing.

**How it showed.** Publishing from a second host failed part way. The rest of the title then gave 503, as its first host was no longer allowed.

**Cause.** The playing edition was linked anew batch by batch while it was compared, and the first batch replaced the hosts and headers of all.

**Fix.** Everything is compared first. That alone leaves the time that linking takes, minutes on a slow line, so until the last batch
the title's permit keeps the earlier access for the links that came with it. Merging the two would fail where one host has a token for each path.

**Cost.** The publisher holds the signed links until the comparison ends, about 1 KB a segment. The stored permit has a new optional field.

**Test.** `OriginUploadsTest.aMoveThatFailsChangesNoLinkAndOneThatBreaksOffLeavesEachLinkItsOwnAccess`.
