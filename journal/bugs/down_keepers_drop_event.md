# An event with a standby lost its past while its keepers were down (K2)

**Found** by reading.

**Cause.** A standby [tells control that it never wrote](crash_with_standby_drops_event.md) only if the keepers answer that they have crashed. With all three down it said nothing, so the publisher leapt.

**Fix.** Keepers that are all silent while other origins answer count as crashed.

**A wrong guess.** The README said that every running channel drops its window then. A long past was [already kept](spooled_event_leaps.md) without a standby. A window of under a minute is still dropped: no origin could serve it, and players would wait for it in place of the edge.

**Test.** `ManyOriginsTest.aChannelWhoseKeepersAreAllGoneIsSentToANewEdition`, seen to fail first.

**Cost.** With over three origins a standby probes the keepers once more every 2 s. If the publisher is lost with all of them, an event's standby waits 12 s.
