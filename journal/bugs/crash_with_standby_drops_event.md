# An event with a standby lost its past when every origin crashed (K4)

**Found** by reading, as what [the origins' runs](../origin-runs.md) left. With one origin, any `kill -9` did it.

**Cause.** A crashed origin's disk may be an old copy that hides a takeover. Control had counted a standby, so the publisher leapt.

**Fix.** That entry overlooked a witness: the standby knows that it never claimed. When it finds that the keepers have crashed, it has control take it off the count (`StandDown`), and is counted anew before any claim.
For an event or a window of a minute, the publisher gives it 6 s for that, and the standby gives the publisher 12 s before it takes over itself.

Standing down whenever the origins are out of reach was not built. A standby that did so while control was down could not take over later.

**Test.** `HandoverTest.anEventWithAStandbyKeepsItsPastThroughACrashOfEveryOriginIfItsPublisherLives`.

**Cost.** Those waits, a new kind of entry in control's log, and one more question to the keepers every 2 s from each standby. After a restore of control that has forgotten a standby, its word would cancel another's count.

**Left.** A standby that has died, or has claimed this edition, gives no such word, so the publisher still leaps.
