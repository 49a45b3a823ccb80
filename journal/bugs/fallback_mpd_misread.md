# mpv stopped at a sound fallback

**Found by** a model tester of clients and connectors.

**How it showed.** With its box cut off, mpv played nothing of live DASH if the fallback's MPD announced a period, spelt a start as `P0Y0M0DT0H0M0.000S`, or redirected to another folder.

**Cause.** [The gateway's reader](live_dash_misses_fallback.md) had simpler rules for periods than the publisher's, and resolved names against the URL that it had asked for.

**Fix.** Both use `MpdPeriods`, and names count from the URL that answered. A start that only the period before implies was misread too.

**Tests.** `LiveFallbackTest.itsPeriodsAreReadAsThePublisherReadsThem` and `itsSegmentsAreWhereItsMpdRedirects`, seen to fail first.
