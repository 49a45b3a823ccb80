# An origin that lost its disk took an overtaken publisher's segments

**Found by** the journal, as the third of its wrong answers; a model tester of live channels showed it.

**Showed:** Two healthy origins held different signed contents under 19 keys.

**Cause:** A missing or old term file passed for the present term.

**Fix:** A publisher marks its uploads to a listed edition. An origin that has had no index of it since it started first takes the term from one that has, or from all the others. If it cannot, it answers 503, and after 2 s the publisher goes on with its window in a new edition.

**Test:** `LiveOriginsTest.anOriginThatLostTheTermTakesNothingFromTheOvertakenPublisher` and `StandbyTest.aPublisherWhoseTermNoOriginKnowsGoesOnWithItsWindowInANewEdition`.

`OriginsTest.aClaimShutsEarlierPublishersOutOfEveryOriginEvenThroughARestart` expected a restarted origin to take an upload while the other was down. That is the fault, since its disk may be old. It now expects the refusal, and the upload once the other is back.

**Cost:** when the only origin in reach has restarted, a channel changes edition, and waits if control is down too.

**Left:** if every origin returns with a disk from before the takeover, none can tell.
