# A fetched playlist's date lost its time zone

**Found by** a model tester of sources.

**How it showed.** `20:15:00,480+09:00` reached players as `20:15:00`, with no notice.

**Cause.** `ListedTags` kept whatever start of a value matched a pattern for words and numbers.

**Fix.** A date has its own pattern, and passes whole or not at all. A notice names any other value that is cut.

**Test.** `ListedTagsTest.aDatePassesWholeOrNotAtAll`, seen to fail first.
