# A store's parting 408 was read as the next request's answer

**Found by** a model tester of fixes to publishing.

**How it showed.** A store sent 408 on closing idle connections. All 16 seeks in an in-place title met a failed read, and one viewer got 503.

**Cause.** It came with [the new client](source_has_only_first_address.md), whose check of a kept connection asks only whether it has ended, and not whether bytes are waiting.

**Fix.** A used connection with waiting bytes is dropped before the request is sent, and that costs no try.

**Test.** `AnswerTest.whatCameUnaskedOnAKeptConnectionIsNotTheNextAnswer`, seen to fail first.

**Cost.** A millisecond for each request to a source.
