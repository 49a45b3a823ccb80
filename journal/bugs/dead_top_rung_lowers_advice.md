# A dead top rung sent players of a middle one to the lowest

**Found by** a model tester of relays, who saw it once.

**How it showed.** Players of the middle rung were paced as in a shortage, from idle boxes.

**Cause.** Advice chose between the top rung and the lowest.

**Fix.** For a player that names its rungs, a rung that relays have four segments fewer of than of a middle one gives way to that. Relays are still asked for it, so its return is seen.

**Tests.** `LiveAdviceTest.itIsAdvisedTheMiddleRungWhileTheTopOnesEncoderIsDead`, seen to fail first.
