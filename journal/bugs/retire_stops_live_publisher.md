# Retiring a manifest key stopped a live publisher

**Found by** a model tester of keys.

**Showed:** `--retire` exited 0 while a publisher still signed with the old key. That publisher then exited, and the key came too late.

**Cause:** The second pass followed the first at once, so it seldom saw a new segment. And a missing key ended a publisher.

**Fix:** After a pass that signed a live title again, the command waits two of its segments. A running publisher waits for a missing key.

**Test:** `RetireUnderLiveTest`; `StandbyTest.aRunningPublisherOutwaitsARefusal`.

**Cost:** with a live title, `--retire` takes 3 s and two segments longer.
