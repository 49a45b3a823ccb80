# The upload switch and revocations waited for each box's next poll

Also known_revoked_home_plays_on and known_129th_revocation_frees_home.

**Found by** model testers of the core and of keys. The last two were known from `revocation.md`.

**How it showed.** In a fleet that polls minutes apart, boxes went on sending a minute after `set --peer-upload off`, and went on serving a revoked home under the grants that it had.
After 128 further revocations a revoked home played what it had read ahead, and was then refused as `NO_SCHEDULER`, which sends players to a fallback.

**Cause.** Only boxes acted on either, from their own copy of the directory, which names the last 128 revocations.

**Fix.** Shards hear of both at once, so they enforce them. While uploads are off a shard names no box and orders no copy. At either change it goes through `Holdings`, and sends
`Withdraw` for each grant concerned, three times a second apart in case one is lost. A home that sees itself revoked lets go of what it has read ahead,
and gives `REVOKED` for schedulers' silence until it is served again.

**What remains.** A shard that has just restarted does not know its earlier grants, which then last their 100 s. Boxes that have learned that uploads are off come back only at their next poll.
A home that makes no request while the directory names it never learns the reason.

**Tried for the restart.** Boxes were made to ignore grants of an earlier term. The test still failed, presumably since its box has not yet rejoined, and it would end honest viewers' grants at every restart. It was taken out.
The rest were not built. A shard that tells every box of each recent revocation sends up to 128 datagrams a box at each restart. Boxes that poll the directory as they rejoin all poll at once, and miss a later revocation. Boxes that name their holders to the new shard would do, but that changes the protocol.

**Tests.** The three stories of the switch and of revoked homes in `OldDirectoryTest`.
