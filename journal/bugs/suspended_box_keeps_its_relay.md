# suspended_box_keeps_its_relay

**Found by** a model tester of shards and the cap.

**How it showed.** Four suspended boxes went on pulling 6.3 Mbps of an announced channel from the origin, for nobody.

**Cause.** `Channels.onBeat` repeated the order of every relay that stood by, without asking whether its box might still lend.

**Fix.** It dismisses the relays of a box that [may not lend](../who-may-lend.md), at the box's next beat.

**Cost.** That relay's viewers move at once, where their grants used to run out.

**Test.** `RelaysTest.relaysThatStandByEndWhenTheirBoxesAreSuspended`.
