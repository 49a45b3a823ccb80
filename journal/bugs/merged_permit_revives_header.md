# Origins brought an old header back beside the one that was changed

**Found by** a model tester of origins, by reading. A model tester of sources wrote a script for the second case, `second_header_undoes_first`. The fix was shown only in tests.

**How it showed.** One origin missed a `publish --in-place` that changed one header and dropped another, and then took `source-headers` for a third. Both origins ended with the old value and the dropped header. If each of two origins missed a different `source-headers`, the earlier was undone.

**Cause.** A permit noted that its headers had changed, but not which, so all of them counted as new.

**Fix.** It keeps the latest change of each header, with its stamp. Origins take the newer links, and every change that came after them.

**Cost.** The stored permit has an optional field, which 0.5.0 ignores.

**Tests.** In `PermitTest`, `onlyTheHeadersThatWereGivenJoinThem` and `twoOriginsThatEachMissedTheOthersHeaderEndWithBoth`, seen to fail first.
