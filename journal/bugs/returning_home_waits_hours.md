# A returning home sat on a retired key for hours

**Found by** a model tester of upgrades.

**How it showed.** Homes that were off through a retirement and the next rotation, and whose line came up 15 s after they did, played nothing.

**Cause.** A home spread its change of key over six hours without knowing whether its key still worked.

**Fix.** The root says how many earlier epochs are accepted, and a home outside them goes at once. A box that no scheduler has answered for a lease's time also skips the notice to its viewers. Going at once when two epochs behind needs no new field, but two quick rotations would then send a whole fleet to control together.

**Test.** `RenewalTurnTest.whateverCameBeforeAHomeThatIsShutOutAsksOnceItCan`, `ControlServerTest.aHomeKnowsWhichEpochsAreStillAccepted`.

**Cost.** One byte at the root's end, which earlier homes ignore.
