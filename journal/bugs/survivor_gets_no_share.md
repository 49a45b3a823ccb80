# Origins that had stood back got no share when the others were lost

**Found by** a model tester of fixes. [Taking the share from origins that take no requests](new_origins_idle_the_cap.md) caused it.

**How it showed.** If the other half was lost, two origins of four stayed without any share. So did one of two, if the cap had changed meanwhile. The model of leases confirmed both.

**Cause.** That fix had provided for giving a share back only to one of two origins, under an unchanged cap.

**Fix** (7c2c1857). A surplus takes more than half of any even number of origins, and control keeps the loosest terms on which each may hold one.

**Test.** `LeasedCapTest.theHalfThatStoodBackGetAllThatTheLostHalfCannotSend`.

**Left by it.** If more than half of the origins were lost while the rest stood back, those had no share until one returned or was retired.

This entry was written afterwards, from the commit and the entries that it links to.
