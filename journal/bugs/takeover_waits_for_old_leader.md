# A channel froze for 12 s when control's leader was cut off with its publisher

**Found by** the audit; [the takeover entry](../takeover.md) had it as not traced. See [weak tests](../weak-tests.md), 9.

**How it showed.** In `tools/two-sites cut`, the standby's site waited 12.4 s for a segment, against 8. The logs had control's leader across the cut,
and a new one on the standby's side.

**Cause.** `ControlClient` waited its whole 6 s for the old leader. The standby's new edition then counted as stale, so it watched the channel
stand still for another 3 s.

**Fix.** After each half second of a call, the client asks the other replicas whether one leads, and if so goes there. Commands already take effect
once, however often they are sent. A slow leader is still awaited. A shorter timeout was not tried, since large batches need the long one.
It costs a slow call two small requests every half second.

**Afterwards** the wait was 4.9 s in the one run of three that had the leader across the cut, and 4.1 and 4.4 s in the others, on a busy machine.

**Left.** In `crashes` both sites waited 11 s on that machine. No origin runs there until a new process has started.

**Test.** `ControlClientTest`. It was written with the fix, and then seen to hang with the fix switched off.
