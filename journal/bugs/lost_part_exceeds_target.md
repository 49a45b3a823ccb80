# One lost part made the gateway list a part of three times the target

**Found by** a model tester who tried other projects' bug reports.

**How it showed.** `DURATION=1.5` stood under `PART-TARGET=0.5`. A takeover did the same.

**Cause.** A segment whose parts broke off was listed with all its rest as one part, since Shaka Player waits for good unless it is listed with parts.

**Fix.** The rest is listed in shares of the usual length, and each is cut from the whole segment where a fragment, a transport stream's unit or packed audio's tag begins. Its name has the share and their number, so any gateway can cut it. Marking the rest as gaps would lose pictures that exist, and a short duration on the long part would be untrue. A segment after a discontinuity no longer gets the parts that the run before made for its number.

**Cost.** The shares' durations are estimates. A player that fetched the hinted part has the whole rest already, and may append some of it again.

**Test.** `LowLatencyHlsTest.aLongRestIsListedInPartsThatKeepToTheTarget`, which replaces the row that expected a part of 1.333 s, the test after it, and `RestTest`.
