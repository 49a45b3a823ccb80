# Nobody could fetch a directory that kept changing

**Found by** a model tester of the replicas.

**How it showed.** During `publish --library` of some thousands of titles, other commands failed with "the directory has no such part now", and an emptied scheduler could not start.

**Cause.** Servers kept the parts of two versions. A fetch of all pages outlasted those, and the next try began again from the first page.

**Fix.** Servers keep the last 16 MB of replaced parts, and a fetch that fails keeps the pages that it has for the next try. The second also helps against servers of an earlier release.

**Cost.** Up to 16 MB of heap in each server, twice that at worst.

**Tests.** `DirectorySupplyTest`, seen to fail first.
