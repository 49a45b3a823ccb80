# cmcd_ids_lengthen_start

**Found by** a model tester of the viewing figures.

**How it showed.** hls.js sent only the ids of its session and its content, and `explain` gave a start of 6.2 s for the player's 3.4.

**Cause.** A request without a buffer's length was taken for an empty buffer, so the start moved to the second segment. That rule was meant for live Shaka Player.

**Fix.** A missing length means an empty buffer only on a live title, and from a player that has said that it is starting. One that sends that flag and never a length is still ambiguous there.

**Test.** `SittingsTest.aPlayerThatNeverNamesItsBufferStartsWithItsFirstSegment`.
