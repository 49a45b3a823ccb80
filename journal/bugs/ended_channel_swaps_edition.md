# A player of an ended event got the next edition when it changed rung

**Found by** a model tester of clients and publishing. Another had suspected it of a viewer who tuned in before the end.

**How it showed.** The name of an ended event was published again, and hls.js went from one programme to the other with no error.

**Cause.** A live top playlist's URIs named no edition, so that players follow a channel into a new one. They did so even after the end.

**Fix.** An ended top playlist names its edition. A running one gives `hearthcast-since`, the edition of tuning in, which leads to the first edition from there on that the gateway has seen end, or else to the newest.

**Test.** `ChannelPlayerTest.aPlayerOfAnEndedChannelChangesRungWithinItsEdition`, for both viewers, seen to fail first. The case and its control held.

**Cost.** A live top playlist's URIs now always have a query.

**The rest.** A model tester of the fixes showed that the gateway forgot the end at a restart, or after eight other titles. It now fetches the newest index of the edition of tuning in, once, if it has no recent one.
The same test has a restart, and that was seen to fail first. The case held in both forms, and as a control. This may delay one reload by 2 s.

**Left.** After a restart only that edition is looked at, so a viewer who had followed a takeover before the end is still led on. So is one whose old index is out of reach while the new edition is live, since that is how a takeover looks.
`ChannelPlayerTest.aPlayerThatFollowedATakeoverStaysWithItsEndThroughARestart` shows the first, and is expected to fail. The second has no test.
