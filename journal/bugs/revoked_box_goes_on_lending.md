# revoked_box_goes_on_lending

**Found by** a model tester of the operator's tools.

**How it showed.** After `revoke --box` passed, a viewer took every further segment from that box for about a minute. The ledger took none of the receipts.

**Cause.** A shard recalled only the grants that a revoked home *held*, and not those *on* its box. Neither the box nor the viewer looked at the box's own revocation.

**Fix.** [One test](../who-may-lend.md) says who may lend. The shard withdraws the grants on a revoked box within a second. A box that finds itself revoked offers no slots,
which covers a shard that has restarted. A viewer that hears of it drops the box, which covers a stolen one that heeds nothing.

**Cost.** A recall reads every open grant of the shard, and not only the barred homes', within the same budget for each tick.

**Tests.** Three in `OldDirectoryTest`, one for each party: `theGrantsOnARevokedBoxEndThoughNeitherHomeHasHeard`,
`aBoxThatHearsOfItsRevocationLendsNoMoreThoughItsShardHasForgottenItsGrants` and `aViewerThatHearsOfARevocationAsksThatBoxForNothingMore`.

**The case was replaced.** It judges by `viewer_bytes_total{source="peer"}` from 20 s after the command, but a gateway counts those bytes as it plays them, and reads 32 s ahead.
With the fix it still saw three segments, the last after 30 s, which the viewer had fetched before the command. Throwing those away would only cost central bytes.
The copy in `tools/known-issues/fixed` goes by what the box sends, and allows 5 s.
