# An event whose end was put off twice never ended

**Found by** a model tester of clients and connectors.

**How it showed.** A minute after an MPD's last stated end, the publisher still ran and players' MPD was dynamic.

**Cause.** [A length that had moved twice](dynamic_mpd_never_ends.md) was taken for a running total, for good.

**Fix.** It is an end again once it has stayed while two more segments came. Where the clock lists them, it is one if it was stated that far ahead.

**Test.** `MpdTimeTest.anEventThatOverrunsAgainAndAgainEndsWhereItLastSaid`, seen to fail first.
