# A spare's pictures were offered with the first encoder's initialisation

**Found by** a model tester of events and origins.

**How it showed.** Both encoders passed the same sound through. The old period went on, live and in the recording.

**Cause.** One representation with equal bytes made it the same encoder. With a shared ad, an earlier period could be reopened too.

**Fix.** Only pictures are compared, where a period has any, at a takeover and at a restart. The search stops at the first period that differs, and an ad alone saves no leap. A successor also reads each initialisation segment once, and begins a period if it differs.

**Cost.** One read for each representation at a takeover.

**Test.** `OneSeamTest.anMpdsPicturesKeepTheirOwnEncodersInitialisation`.
