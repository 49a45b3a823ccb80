# A box whose calendar read before 2020 could not enrol or change key

**Found by** a model tester of keys.

**How it showed.** With its calendar in 2000 a home played, but refused control's certificate as not yet valid, and `--retire` shut it out.

**Cause.** The chain was validated at the box's own date, though certificates never expire.

**Fix.** It is validated at the certificates' first day. That also covers those that exist already.

**Test.** `TlsTest.theCalendarPlaysNoPartInTrust`, seen to fail first.
