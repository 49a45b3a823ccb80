# A file's first bytes were signed as every range

**Found by** a model tester of sources.

**How it showed.** A server answered each range with 206 and the right `Content-Range`, but sent the whole file. All six segments played with the first one's bytes.

**Cause.** Nothing compared the body with the range. The reader took as many bytes as it wanted, and closed the answer.

**Fix.** `Answer.extent` refuses a length beyond the range, and a body without a length has to end with its range. The mirror image is refused too: part of a file with status 200 was taken for a short file.

**Test.** `AnswerTest.aBodyThatIsLongerThanItsRangeIsRefused` and `aRangeWithStatus200IsNotTheWholeFile`, seen to fail first.

**Not done.** Taking such a body for the whole file would publish that server's packages, but by a guess at which header is wrong.
