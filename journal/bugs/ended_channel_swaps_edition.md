# A player of an ended event got the next edition when it changed rung

**Found by** a model tester of clients and publishing. Another had suspected it of a viewer who tuned in before the end.

**How it showed.** The name of an ended event was published again, and hls.js went from one programme to the other with no error.

**Cause.** A live top playlist's URIs named no edition, so that players follow a channel into a new one. They did so even after the end.

**Fix.** An ended top playlist names its edition. A running one gives `hearthcast-since`, the edition of tuning in, which leads to the first edition from there on that the gateway has seen end, or else to the newest.

**Test.** `ChannelPlayerTest.aPlayerOfAnEndedChannelChangesRungWithinItsEdition`, for both viewers, seen to fail first.

**Cost.** A live top playlist's URIs now always have a query.

**Left.** The gateway remembers an end only with the index. After its restart, or eight other titles, a viewer who tuned in before the end follows into the new edition, as any live player does.
