# A restart made an origin forget a damaged segment

**Found by** a model tester of titles and publishing.

**How it showed.** The origin turned healthy, and publishing again found the title unchanged, though the segment was still refused.

**Cause.** The marks of damage were only in memory.

**Fix.** `DamageMarks` keeps an empty file for each. A start reads the marked segments again, since the operator may have restored them.
Damage that nothing has met yet is still found only by a viewer or by the rereading.

**Cost.** A new folder, `segments/damaged/`, which earlier versions ignore.

**Test.** `OriginStoreTest.damageIsKnownAfterARestartUnlessTheFileWasRestoredMeanwhile`.
