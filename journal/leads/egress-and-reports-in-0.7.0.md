# Leads: reserved egress, homes' reports, stamps and the ISPs' table

From reading bc64665e. Nothing was run, so "sure" means traced through the code, and figures are arithmetic. Worst first.
1 and 2 have since been confirmed and fixed, and 3 narrowed, in tests only. The changelog has the sentence of 4. The rest are open.

1. **Idle boxes keep their network's viewers from being heard.** Sure.
   - *Steps.* A scheduler has 16 lending boxes in one /24. Viewers there start later, and are refused or cannot reach an origin.
   - *Where.* `Voices.hear` admits a home only while its network has under 16, and displaces none. An idle box renews its place with every beat, and says nothing of play. The trial had four boxes and twelve viewers, which is just 16.
   - *Harm.* Behind a carrier's NAT, or in a pilot on one address, `status` passes while all players freeze. Sixteen ids that come first also own a network's whole vote, so it is not "the majority".
   - *Try.* Start 48 boxes on one address, under two schedulers. Then four players, and `set --cap-mbps 4` with a title that no box has. Leave peer upload on. Control: 4 boxes.
   - *Fix, a few lines.* Give homes that speak of play 16 places of their own, and let places expire.

2. **One home's beats stop all placement at a shard.** Sure.
   - *Steps.* An enrolled home repeats one sealed `Beat` with an unknown term, faster than the shard's quota can answer.
   - *Where.* `Registry.onBeat` and `onJoin` call `replyUnknown` with no limit, as does `wantsAck` for a member's `Ack`. These fill `Reserver`'s one queue, so `isBackedUp` stays true. `StandingQueue.sheds` then drops every ask, urgent ones too, and `Shard.fromHome` every `Hello`. Beats are never shed.
   - *Harm.* No home gets a grant or a pass there, no box can join, and up to three quarters of the cap is withheld from content. It takes about 1,700 beats a second under 2 Mbps, which costs the shard little CPU. The same total covers all shards. 0.6.0 went on placing.
   - *Try.* Cap 2 Mbps, four players, and 4,000 such beats a second spread over the shards. Watch `reserved_dropped_bytes_total` and the asks shed.
   - *Fix, small.* Send no `UNKNOWN` while anything waits, and at most a few `Ack`s a second to a member.

3. **One liar can take a busy origin's share.** Sure of the rule; the rate of tickets that it needs is unmeasured.
   - *Steps.* Two origins serve homes of 0.6.0, which say nothing (or the liar has more networks, or lead 1's places). It says that A failed and B served. It also takes up one-chunk tickets at B, four times as often as honest homes do at A.
   - *Where.* `OwnCounts.bearOut` calls A idle if its `origin_uploads` are a quarter of the highest. `Origin.open` counts a ticket whatever its size, so the liar sets that mark. `JudgeTest`'s liars only talk.
   - *Harm.* `status` fails, and A has no share for `Holds.LONGEST_MS`, ten minutes, again and again. Eleven origins fit one voice. docs/operations.md says that one liar can touch only an idle server.
   - *Try.* As in the steps, with the words in `/played` reports every 20 s. Expect "origin-N is silent or standing back".
   - *Fix, a few lines.* Also demand that A's `origin_egress_bytes` be a small part of its own share.

4. **The changelog's order of upgrade passes the cap.** Sure.
   - *Steps.* Upgrade control and the ledger, as it says, before the origins. Fill the cap, and enrol homes.
   - *Where.* `ReplicaEgress` is gone, so replicas charge nothing. They still send their floors (`Quota.poll`), for which an origin of 0.6.0 leaves no room. Only shards reach `Reserver.onEarlierOrigin`.
   - *Harm.* Until the origins follow, up to 10% over a cap of 1 Mbps, 29% over 0.2 Mbps, and 3% over a large one, if all three replicas are busy. Nor can replicas get a grant: at 1 Mbps each enrols under two homes a second, and a ledger replica answers about three batches.
   - *Try.* Those versions at 1 Mbps, with a crowd and twenty enrolments a second over all three replicas. Capture the busiest second.
   - *Fix.* One sentence in the changelog: lower the cap by the floors meanwhile.

5. **A sender that the cap starves is blamed on disks or firewalls.** Sure of the ledger; likely for shards.
   - *Steps.* Hold a sender at its limit, as in leads 2, 4 or 6, until most homes complain.
   - *Where.* `Front.admit` counts a backed-up batch as `SHED`, whose help says "too many await commit". `OwnCounts.receiptsWait` reads that as `RECEIPTS_WAIT`: "check the group's disks and links". For a shard, `OwnCounts.cause` says "check firewalls". No health check or alert reads `reserved_dropped_bytes`.
   - *Harm.* The operator is sent the wrong way, and is told nothing below the judge's thresholds.
   - *Try.* Lead 2, then `status`.
   - *Fix, a few lines.* A cause for growth of `reserved_dropped_bytes`, and a counter of its own in `Front`.

6. **Under a cap of 0, control's outage throttles the ledger to 300 bytes a second.** Sure.
   - *Steps.* `set --cap-mbps 0`, with busy boxes. Stop two control replicas.
   - *Where.* `Senders.ofReplica` falls to `least` without `hearsControl`, even from `UNLIMITED`. Origins have no share, so `Reservations.extraFor` grants nothing. Origins of 0.6.0 do the same under any cap.
   - *Harm.* About three batches a second for each replica, whatever the fleet's size. Receipts wait on boxes, and `AskHighestTerm` is shed with them. Credit is late; no loss was traced.
   - *Try.* Read the ledger's `reserved_bytes_per_second` before and after.
   - *Fix, one line.* Keep `UNLIMITED`. The price is a replica that is cut off while the cap is raised from 0.

7. **Each origin's work grows with the square of the senders.** Sure of the shape; the cost is unmeasured.
   - *Where.* Every sender asks every origin each 0.4 s, or as often as each 40 ms while its need rises. `Reservations.onRequest` runs `survey` three times, then `extraFor` and `follow`. Each walks all senders, under the core's lock, which tickets need too.
   - *Harm.* At the sizing page's 349 senders and 40 origins, 35,000 requests a second. Each origin makes about four million steps through maps a second, and several times that as a storm begins.
   - *Try.* Profile one origin under 8 and under 280 idle shards.
   - *Fix.* Survey once a tick, and keep running sums. Not a few lines.

8. **A lost table of ISPs keeps every scheduler down.** Sure, and partly by design.
   - *Steps.* Back up, then `isps load`. Lose control's and the schedulers' disks, but keep an origin's. Restore.
   - *Where.* `SettingsMerge.of` takes the origin's later hashes, of pieces that only control and schedulers held. `HeldIsps.fetch` then fails each directory, so no scheduler starts.
   - *Harm.* Nothing plays until `isps load` or `isps clear`. Control's health names only the first, which needs the file. The manual's steps for a restore name neither.
   - *Try.* As in the steps.
   - *Fix.* Name `isps clear` in that message and in the manual.

**Traced, and dropped.** `Beat`'s appended field and groups are read rightly from a box of 0.6.0 and of this release, and fit a datagram. Every copy of a `Title` keeps its parity. Backups, snapshots and `Resume` keep the ISPs' pieces.
Words are sealed, and a beat's address is proven. A new shard is not starved under an origin of 0.6.0. All datagrams for homes from shards and the ledger pass the limiter.
Replies to `/played` pass none, as is known; nor do those to `DirectoryOffer.LATER`, or `Listener`'s 404 and 413 on the homes' ports.
