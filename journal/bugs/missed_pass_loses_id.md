# One failed call left a home without a pass for hours

**Found by** a model tester of upgrades.

**How it showed.** Six of six upgraded homes that started before their line was up had no pass after 60 s online. A retirement while they were off then cost their ids.

**Cause.** `KeyRenewal` drew its next try from six hours after every call, answered or not.

**Fix.** `RenewalTurn` decides from the present state, for keys and passes alike. It waits once for the home's own moment, then backs off from 2 s to 10 minutes, and starts afresh when anything changes, such as the line coming up or a pardon. A pass that could not be read is read again before each try.

**Test.** `RenewalTurnTest`.

**Cost.** While control is down, homes whose turn has come ask for a pass every 5 to 10 minutes.
