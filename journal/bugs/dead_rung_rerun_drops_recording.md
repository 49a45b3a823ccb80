# A rerun replaced the recording, and never ended, if a rung had died

**Found by** a model tester of encoders.

**How it showed.** The recording's 15 segments became the second run's 9, without an end.

**Cause.** A silent playlist was excused only by when its segments had been seen to appear. A publisher that starts after the end has seen none, so it took the event to be running. One that restarted just before the end never wrote it.

**Fix.** Such a publisher excuses a playlist that is no further on than a finished rung, once it has watched it stand still for three segments.

**Test.** `RerunTest.anEventInWhichARungDiedEndsWholeUnderALaterPublisher`.
