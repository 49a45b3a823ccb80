# A pause of one window gave rungs different discontinuity numbers

**Found by** a model tester of clients' records.

**How it showed.** Two rungs lost a segment and the third lost none. Five segments then had one count on those and another on this.

**Cause.** A rung followed another's discontinuity only with segments that it saw appear later.

**Fix.** `LiveSeams` notes the encoder's number at which the first went on, and a rung that still lists what was skipped marks that segment. Fetched rungs now count one after another.

**Test.** `SuccessionTest.rungsStayInStepThroughAnOutage`.

**Cost.** None.

**Not fixed.** After a takeover, a rung that loses nothing and is read first still counts one window late.
