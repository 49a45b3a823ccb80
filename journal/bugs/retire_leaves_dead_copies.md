# Boxes went on offering copies that a retired key had signed

**Found by** a model tester of keys.

**How it showed.** 45 s after `--manifest-key --retire` no box had fetched anything, and `--preheat` passed at once. With the origin stopped, nothing played.

**Cause.** A box checked a signature only when it read the segment.

**Fix.** When it learns of a retirement, it checks every stored manifest on a thread of its own, and reports the losses as it does any other. A small file counts the retirements that it has been through,
so a pass that is cut short is repeated, and a box that retired a key under an earlier release makes one at its first start.

**Cost.** One small read and one signature check for each segment, once for each retirement. Schedulers still count a box's copies until its next poll, which is up to five minutes in a large fleet.

**Test.** `DiskCacheTest.copiesThatARetiredKeySignedAreReportedLostWithoutBeingAskedFor`. It cannot run without the new class; the case showed the bug.

**A mistake in the fix.** A model tester of the fixes read that a pass ran whenever the count differed. A box that had lost `rotations.json` would have judged its cache by the first key, and dropped
every sound copy. A pass now runs only when the count rises: `DiskCacheTest.aBoxThatHasForgottenARetirement...`, seen to fail first. It was not shown on real processes.
