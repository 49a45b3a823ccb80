# HTTP's chunk marks were signed as video

**Found by** a model tester of the standards.

**How it showed.** A proxy sent both `Transfer-Encoding: chunked` and `Content-Length`. Every segment began with `2000\r\n` and lacked its end.

**Cause.** The JDK's client decodes chunks only if there is no length, and no other coding at all. `Answer` took any `Transfer-Encoding` as proof of framing.

**Fix.** `Answer.checkFraming` refuses both headers together, two different lengths, and any coding but `chunked`. `identity` counts as none. Decoding the chunks is not possible, since the client stops at the length.

**Test.** `AnswerTest.aFileWhoseEndIsInDoubtIsRefused`, seen to fail first.
