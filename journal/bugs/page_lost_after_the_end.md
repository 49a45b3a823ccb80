# A recording that lost a page after its end stayed unplayable

**Found by** the model that built [salvage](../salvage.md), which left it as an expected failure.

**How it showed.** Every keeper and box lost one page of a finished recording's text. The manifest got 503 for good. A rerun exited with 1 and advised `unpublish`, even if its encoder had the whole event.

**Cause.** Only a past that was being joined was salvaged.

**Fix.** If every keeper answers, and none has had the page back after 30 s, a rerun lists what is left in a new edition. It then goes on as for any recording, so an encoder that has the lost segments completes it. With a keeper away it refuses, as before.

**Cost.** Such a rerun takes 30 s longer. A gateway cannot tell a lost page from one that is away, so nothing happens without a rerun.

**Test.** `KeptRecordingTest.aPageThatIsLostAfterTheEndCostsOnlyItsOwnSegments`.
