# Under a small cap, a returning home never learned of new certificates

**Found by** a model tester of the operator's tools and keys.

**How it showed.** A home was off while its schedulers moved and the certificate was replaced four times. Control's 5,469 bytes of rotations took 6.4 s under a cap of 5 Mbps, and the home never played again.

**Cause.** It gave the whole answer 2 s, though that is paced by the cap.

**Fix.** It waits for as long as more arrives, as other paced calls do, and asks only for the rotations that it lacks.

**Cost.** A silent source now takes 3 s to give up.

**Test.** `ControlEnrolmentTest.aHomeIsSentOnlyTheRotationsThatItLacksAndWaitsForThemUnderAnyCap`.
