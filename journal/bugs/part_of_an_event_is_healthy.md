# Origins that had lost the rest of an event said only "ok"

**How it shows.** One origin is away while an event goes on. The publisher dies, and the other origin loses its disk. Both then hold the same first part, and nothing shows that there was more.

**No origin can know.** The same disks result if the publisher died when the first origin left.

**Change.** The doubt is stated: `status`, `explain` and each keeper's `/health` call an event unfinished once it has stood still for three segments without an end. `status` fails, as it did.

**Why `/health` stays 200.** Every dead encoder would otherwise take all origins out of health at once, until somebody unpublished the channel. Upgrades and supervisors wait for that status, and no restart of an origin could cure it.

**Test.** `RecordingsTest.anEventWhoseUnendedRestIsLost...` replaces an expected failure that asked the origin to say that segments were missing.
