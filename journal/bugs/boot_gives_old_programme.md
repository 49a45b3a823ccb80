# After a power cut, a box took a new player for one of an old programme

**Found by** a model tester of the fixes to live channels. [Keeping players through a restart](player_led_into_next_programme.md) caused it.

**How it showed.** A power cut brought back players who had long left, each with its programme.

**Cause.** `ReloadersFile` had no date, and was not written when a player left.

**Fix** (a17388ce). It is written when one leaves, renewed each minute while any is there, and ignored after three.

**Test.** `ReloadersTest.itIsForgottenIfItsBoxStartsLongAfterItWasLastSeen`.

**Cost.** A write a minute while such a player watches.

This entry was written afterwards, from the commit and the entries that it links to.
