# A restore undid fallbacks, and took a rung from a live channel

This covers `restore_undoes_fallback` and `restore_drops_live_rung`. A model tester of replication found both.

**How it showed.** After a restore, homes were sent to a CDN that `set --fallback` had replaced or turned off. A rung that a channel had gained since
the backup got 503 for good. Every other server was up and knew better.

**Cause.** Control took from the servers only what had another title id. Fallbacks and live ladders change under the same one.

**Fix.** A new entry, `Refresh`, brings each name's fallback, and the record of a title that was live in the backup. `CatalogPage.restoredAfter`
is unchanged, since stored logs replay through it. While any server is unheard, control notes which fallbacks and ladders are set, and a late
server does not overrule those. The notes stay in control's own state: in the directory, one `set` on every title would have sent 200,000 names to
every server.

**Tests.** `RecallTest.fallbacksAndLiveLaddersSinceTheBackupStayInForce` and `aLateServerOverrulesNothingThatWasSetSinceAndNoEpochBeginsWithoutIt`.

**Cost.** A kind of entry at which an earlier release stops.
