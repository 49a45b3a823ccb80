# A channel stood still once its top playlist had become a media playlist (K68)

**Found by** a model tester of publishing. [The first fix was undone](slate_ends_channel.md), since a slate looks the same.

**Cause.** The publisher waited for the variants for ever.

**Fix.** `StandIn` follows such a playlist if it has no end, grows, and the variants have stopped: after a minute, or after three segments if it ran beside them, which no slate does.
Unlike the first fix, it keeps the variants listed and followed. So a long slate gives their players no 404, and they go on when the ladder returns.

**A slip.** The last top playlist is shown until the new one can be played. That first brought a successor's adopted playlist back whenever its window had only gaps: `SuccessionTest.aSuccessorsWindowOfNothingButGapsDoesNotGoBack`.

**Tests.** `LiveChangesTest.anEncoderThatRestartsWithOneRenditionIsFollowedAfterAMinuteAndBackAgain`, and `aTopPlaylistThatBecomesAMediaPlaylist...`, which was expected to fail. The slate's test is unchanged.

**Cost.** As with the reverse change, players have to load the top playlist again; a viewer who tunes in to a long slate has to when it ends.
