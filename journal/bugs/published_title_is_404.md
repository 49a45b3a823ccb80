# A published title was 404 while one scheduler hung

**Found by** a model tester of players and boxes.

**How it showed.** A box that had not heard of a title answered 404 after 3 s, though the other scheduler had it. Players take that as final.

**Cause.** A look-up waits 3 s and a poll gives a silent scheduler 4 s. A refresh that failed or was late passed for one that found nothing.

**Fix.** `lookUpTitle` gives null only after a server has answered, and otherwise refuses. The gateway tries twice, which outlasts one silent scheduler, and then answers 503. Asking a second scheduler side by side was not built, since it would multiply polls just when schedulers are slow.

**Test.** `HomeDirectoryTest.aNameIsUnknownOnlyOnAServersWord` and `GatewayTest.aTitleIsNotFoundOnlyIfAServerHasSaidSo`.

**Cost.** With no scheduler in reach, a misspelt name is 503 too. The library's `findTitle` still gives null for both, since programs rely on its not throwing.
