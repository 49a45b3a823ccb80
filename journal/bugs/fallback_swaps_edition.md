# The fallback gave a player another edition's segments

**Found by** a model tester of players and boxes.

**How it showed.** A title was published again, at the CDN too. Once the share fell or the schedulers stopped, every URL of the old edition was redirected to the new one's file.

**Cause.** A new edition inherits the fallback's URL, and the replaced one kept it. One folder cannot hold both.

**Fix.** `Listing.fallback` gives none for an edition whose folder a later edition of the name has, whatever the query or manifest. It is decided on reading, so the log replays as before. Steering withdraws the pathway that a player was told of earlier. A live name that is known to have been reused is never redirected, since the CDN has only its latest content.

**Tests.** `RolesTest.aReplacedEditionHasNoFallbackWhereALaterOneHasItsFolder`; `FallbackTest.aPathwayIsWithdrawnOnceItsEditionHasNoFallback` and `aNameThatHasHadOtherContentsIsNeverSentAway`.

**Cost.** A player on such an edition gets 503 while its home is cut off, and plays from Hearthcast if its home is outside the share. A home cannot know that the CDN's files changed before it has heard of the new edition; only a folder for each edition closes that gap.
