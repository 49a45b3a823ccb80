# A source's address that answered only with errors was never left

**Found by** a model tester of fixes to publishing, by reading.

**How it showed.** With one address that said 503 or broke its answers off, every try went there, and the package was refused.

**Cause.** [The first fix](source_has_only_first_address.md) counted only a missing head as a failure, and not one that its caller had stopped waiting for.

**Fix.** Those count too, and so do an error page and a body that stalls or breaks off.

**Test.** `SecondAddressTest.soIsOneThatAnswersWithAnErrorOrBreaksOff`, seen to fail first.

**Cost.** One 503 moves all of a process's requests to the name's next address.
