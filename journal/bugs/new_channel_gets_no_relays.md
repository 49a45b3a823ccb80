# Boxes ignored orders for a title that they had not heard of

**Found by** a model tester of the core.

**How it showed.** In a fleet that polls five minutes apart, a new channel got no relays. Idle boxes sent nothing, and viewers under a tight cap missed half their segments.

**Cause.** Only a player's request made a home poll early. A box dropped an order, a notice or a greeting for an unknown title, and told nobody.

**Fix.** `Postponed` keeps such a message, if its seal is good, for up to 5 s, and calls `Directory.doubt`. The message is handled as soon as the title has come, or else as before.
That covers fills and run copies too. A poll alone would not do: nearly every box that a large shard picks is behind, so each would learn the title only after it had failed.
`Doubts` spaces the polls from half a second to 30 s while they bring nothing.

**Cost.** Each box that is given a new title polls once more.

**Tests.** `OldDirectoryTest`, the two stories of unknown titles, and `DoubtsTest`.
