# A revoked box went on playing its cache

**Found by** a model tester of keys and admission. It shares its cause with the home's side of known_129th_revocation_frees_home, which [the entry on revocation](../revocation.md) knew.

**How it showed.** A revoked box played all that its disk held, for good and after a restart.

**Cause.** Only the core checked, and the disk, the gateway's memory and its indexes are read before the core is asked. The check also went by the head alone, which names the last 128.

**Fix.** The gateway refuses every file, and `LocalFirst` leaves the disk alone. `Revocation` decides for the home itself. Remembering what the head once said would not do: a home that was off never sees itself named, and a full head cannot show an `--undo`. So while the head is full the home asks a server, once for each change of the settings, and stores the answer. A server with an older directory declines. Schedulers also refuse a revoked home's reports of what it played.

**Tests.** `RolesTest.aRevokedBoxPlaysNothingFromItsDiskUntilThatIsUndone`, `FallbackTest.aRevokedHomePlaysNeitherFromMemoryNorFromTheFallback` and `HomeDirectoryTest.aHomeKnowsOfItsRevocationHoweverManyFollowedIt`.

**Cost.** A new route, `/directory/revoked`. With 128 or more revoked, each home makes one more request at its start and after each change of the settings; until schedulers are upgraded, at each poll. It binds only honest software, and a home that reaches no server does not hear.
