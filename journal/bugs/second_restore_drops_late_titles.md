# A second restore threw away what only a server that had missed the first knew

**Found by** a model tester of the operator's tools, by reading, and again by one of fixes to servers.

**How it showed.** Control resumed without its servers, was backed up, and was restored again. All servers then answered, and a title that they had from before the first restore was not listed.

**Cause.** Their versions were lower than control's, so they counted as heard. With nobody left to hear, a server's catalogue overrules nothing.

**Fix.** A server whose version lies in what an earlier restore has not heard is still awaited, and so is taken in.

**Wrong guess.** The first test left the other servers silent, and passed without the fix: the bug needs all to answer.

**Test.** `RecallTest.aSecondRestoreKeepsWhatAServerThatMissedTheFirstKnows`, seen to fail first.

**Cost.** By reading, a backup keeps no notes of what was changed between the restores. So an edition that only that server knew is listed, even if its name was unpublished in between.
