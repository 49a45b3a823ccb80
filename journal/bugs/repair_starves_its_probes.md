# Repair gave up a copy that was arriving, if probes were late

**Found by** reading, after a model tester's lead that repair never ends on a slow link.

**Cause.** A copy was given up as soon as its origin had missed a probe. On a slow link with a long queue the copy itself makes probes late, so each could be begun again for ever.

**Fix.** It is given up only if nothing of it has come for 2 s as well.

**Cost.** None for an origin that is really silent, since its probe takes as long.

**Test.** `SecondCopiesTest.aCopyThatKeepsArrivingOutlastsProbesThatFailBehindIt`, seen to fail first. Its probes are refused, not delayed; no such link was run.
