# A restarted shard took an old edge for a new one

**Found by** reading, when [the small side of a split](split_site_hides_live_edge.md) was fixed.

**How it showed.** In a test, schedulers restarted on the small side of a split. Homes there got an old segment as the newest, and `NOT_PUBLISHED` for ones that were out.

**Cause.** Origins announce an edge without its age, so a shard dated it from when it first heard it, and it was final for a segment and a quarter.

**Fix.** A young shard that does not hear every origin calls an edge overdue until it has seen it move. Homes then ask others, and origins, which know its age.

**Failed try.** Saying so only to probes left the denials, since a pool's own asks renewed the edge.

**Test.** `CutOffServersTest.norDoesItOnceItsSchedulersHaveRestarted`, seen to fail first. The one after it guards a channel that is well. It was not run on real processes.

**Cost.** While an origin is down, a restarted shard's homes ask more for up to one segment.

**Left,** by reading. An origin that restarts on the small side also dates its edge anew.
