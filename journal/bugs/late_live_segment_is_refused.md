# An origin's old word that it lacked a segment answered a later request

Also read_ahead_keeps_old_refusal.

**Found by** a model tester of the core under faults.

**How it showed.** Library homes that read ahead were refused segments as `UNAVAILABLE` by an idle origin that had them. One was a live segment that had come 4 s late.
Others had been read ahead while the only origin was starting, half a minute before.

**Cause.** A download counts the times that origins said "missing". A live one rests up to 12.8 s after each, and any other never asked again after three. The request was given that same download.
A starting origin also said "missing" of everything.

**Fix.** A request makes its download forget those answers, and so does a live edge that reaches its number, which covers relays. A live segment that a player awaits rests at most 0.8 s.
A film's segment is asked for again after about 30 s, so a run's copy goes on too. An origin that is the only one says that it is busy while it starts.

**Failed try.** Asking again after 5 s broke the limit in `CachesTest.aSegmentThatNoOriginHasIsSeldomTriedAgainAndIsCopiedOnceItIsBack`.

**Test.** `PassingMissesTest`.
