# One ad's map or key froze a live channel

Also ad_key_freezes_channel.

**Found by** a model tester of clients and publishing.

**Showed:** The channel stood still until the ad had left the source's window.

**Cause:** A map or key that could not be read was waited for without limit. A line that was refused, for its token or host, made the whole playlist unreadable.

**Fix:** The segments under such a tag become gaps once a later tag can be read, and the tag is left out. If none can, as when a key server is down, they are still waited for. A channel that has yet to start is refused as before.

**Test:** `LiveAdsTest.anAdWhoseMapOrKeyCannotBePublishedIsAGap`. The tests were written after the fix, and then seen to fail on the code before it. `keysThatAreAllOutOfReachAreWaitedFor` guards the other side.

**Cost:** as with missing segments, the channel stands still for the ad's own length.
