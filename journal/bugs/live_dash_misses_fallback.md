# On live DASH, VLC and mpv got no segment from the fallback

**Found by** a model tester of clients.

**How it showed.** With both schedulers down, mpv showed nothing and VLC quit. The fallback was asked only for the MPD.

**Cause.** These players take only the timeline from an update, and keep the first templates. Those have the publisher's names, which the fallback lacks.

**Fix.** While it is cut off, the gateway reads the fallback's MPD for them. It goes on with the publisher's last MPD by that timeline, and redirects each segment to the encoder's name for it (`FallbackMpds`).
It does so only if both count time from the same date, so a restarted encoder's segments never pass for the old one's. Working a number out from a time, with no request, was rejected: one uneven segment would give the wrong file.

**A wrong first try** played through the cut and stopped after it. The gateway took its own old MPD for a [standstill](long_outage_freezes_dashjs.md), and gave its period a duration. From then on ffmpeg finds no period in an MPD without one.
That would stop it after any outage of half a window (one cause of K107), so these players now get the MPD as published. For 15 s after a cut, a segment that the home's index lacks still goes to the fallback.

**Cost.** A box that is cut off fetches the fallback's MPD up to once a second.

**Test.** `LiveFallbackTest`. That these players get no period's duration is shown only by the case.
