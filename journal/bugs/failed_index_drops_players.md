# After one failed index, each reload closed the player's connection

**Found by** a model tester of relays.

**How it showed.** Every reload for 30 s ended without a status line, and the log had a `NullPointerException`.

**Cause.** A failed fetch of the whole index emptied `IndexNews.unread`, while `EdgeLag` went on naming the delta's number.

**Fix.** The lag's number is only an upper bound, and `IndexNews` says whether anything is unread up to it. A failed read also ends the lag.

**Test.** `OpenTitleTest.reloadsAreAnsweredAfterAWholeIndexHasFailedBehindItsDelta`.
