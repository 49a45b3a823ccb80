# A restore of control made an unpublished edition playable again

**Found by** a model tester of the operator's tools.

**How it showed.** `film` was unpublished after the backup, and other content took its name. After a restore, the first edition's URIs gave 200 again.

**Cause.** The restore saw only that the name had a later edition, and so kept the backup's as replaced, for players to finish.

**Fix.** An edition that the server has as withdrawn and not playable stops being playable here. That covers those which the backup already had as replaced.

**Test.** `RecallTest.editionsThatWereUnpublishedStaySoThoughTheirNameIsListedAgain`, seen to fail first.

**Cost.** One more kind of entry in control's log.
