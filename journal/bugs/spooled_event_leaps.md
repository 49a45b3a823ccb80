# A publisher leapt while it was resending its spool, and dropped the event's past

**Found by** a model tester of the origins. It is one trigger of K4.

**How it showed.** One of two origins was away for two minutes, and the other got a new disk. 137 of 174 segments left the playlist, though 134 of them were back on both disks.

**Cause.** `LiveChannel` took an edition for lost if the origins in reach had no index of it for 2 s. The spool had yet to come to one. A keeper that was merely away counted for nothing either.

**Fix.** An event's past, or a window of a minute, is lost only if the spool has no index of it and every keeper says that it has none.

**Tests.** `HandoverTest.aLongPastIsKeptWhileItMayYetComeBack` and `LiveOriginsTest.anEditionIsLostOnlyIfEveryKeeperSaysSo`.

**Cost.** Until the past is back its segments are listed and refused, and for good if that keeper never returns.
