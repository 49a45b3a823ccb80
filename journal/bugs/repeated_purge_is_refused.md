# A `purge` that exited with 1 could not be repeated

**Found by** a model tester of the fixes. [Failing on a silent server](silent_server_lacks_revocation.md) brought it in.

**How it showed.** The purge was stored, and exited with 1. Every repeat found no such title and exited with 2, so a script that tries until it passes never ended.

**Cause.** Control keeps a purged title's id and not its name, so it cannot tell a repeat from a mistyped name, which must fail.

**Fix.** A purge that is stored but ends with 1 leaves a note in the cluster folder, `purge-HASH.unfinished`, which holds the name. With that note, the repeat takes "no such title" for its own work,
and again waits for every server. The note goes when it passes. It is [now written earlier](interrupted_purge_cannot_be_repeated.md).

**Not chosen.** Names in control's snapshot or pages would work from any folder, but change a format that replicas of two releases share during an upgrade.
Passing for any unknown name would tell an operator that a mistyped title had been taken down.

**Cost.** The repeat must use the same cluster folder, and the command warns if it cannot write there. Elsewhere the name is unknown, as after any finished purge, and `status` says whether it has arrived.
The same holds if control stored the purge and none of its answers came for 15 s. "Purged" is now printed only with status 0.

**Tests.** `InForceTest.aPurgeThatASilentServerFailedPassesWhenItIsRepeated`, which was expected to fail, and `aRepeatedPurgeAlsoTakesWhatWasPublishedMeanwhile`.
