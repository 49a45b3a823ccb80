# A segment counted as played whole, though its player took a part (K50)

**Found by** models that read the code. The figures pay nobody. [A lost report](lost_report_is_never_counted.md) erred the other way.

**How it showed.** A player that asked for 1,000 bytes of a segment added all 100,000.

**Cause.** `HomeHost` counted a segment when it handed it over, and so also indexes, and what was fetched for `HEAD`.

**Fix.** The gateway counts what it writes, and the library what it gives its application. `SentBytes` remembers where each download came from.
The answer's source header would not do: every range after the first says `cache`, so a film that is read in ranges would have seemed to cost central almost nothing.

**Cost.** The figures are a little lower than those of 0.5.0 for the same viewing.

**Test.** `PilotTest.bytesThatNoPlayerGotDoNotCountAsPlayed`, which was expected to fail.
`RolesTest.whatAPlayerAndAnApplicationGot...` follows exact counts to the scheduler. It failed with the gateway's count taken out, and with the library's.
