# The last checks of 0.7.0

A model that wrote none of the code listed what the brief and the manual promise, recorded what clients sent and got while nodes failed under load, and judged each record with [`tools/record`](../tools/record/run).

A run has three sites, five origins, two regions, ten boxes (60 for `slivers`), 23 homes of the library, and four live channels: a plain one, one that restarts, one with parts, and an event with 600 segments of past.
An operator publishes, revokes, changes the cap and closes periods meanwhile. Transfers, proofs, receipts, polls and egress are read from a capture of the wire.
Everything ran on one machine of 32 cores, on loopback. Each process had 1 GB and only the first compiler, from seed 3 on.

## What is promised, and what judges it

| Promise | The rule in `rules.py` asks |
|---|---|
| **Verified** | Every body, range and library answer has the hash of the file that was named. A lower rung comes only if allowed. An edition is one package. |
| **Deadline** | Every fetch ends in time with a segment or a true reason. No gateway is silent for 7 s, or says 404 of what exists. |
| **Slots** | No box has more transfers on the wire than slots. A lease is issued once, and lasts 4.2 s. |
| **Credit** | Each balance is, to the byte, what the ledger acknowledged, and each receipt what its holders proved. It comes within 3 minutes, and survives a crash of every replica. Periods add up. |
| **Cap**, now with placement, enrolment and receipts | All that servers send homes, in every second and with headers. The directory's share, by both carriers. A dead origin's share moves. |
| What a fault costs | One process or site costs a steady player nothing, and freezes no channel for 20 s. Service, health and the top rung are back 40 s after the last fault. |
| Commands | A publish, purge, revocation or `--peer-upload off` is in force when it returns. No directory goes back, no process dies, and none logs a stack trace. |
| Live timelines | No playlist goes back or renumbers. No player gets the next programme. |
| New: **slivers** | What is decoded from parity is right. With every origin and a seventh of the boxes dead, the film plays. No cache exceeds its size. |
| New: **parts** | Each is the encoder's, of its rung and place. An automatic stream changes rung between segments. A blocking reload is answered or held. One fault costs no listed part. They come within 3 s once faults and the announced rest are over. |
| New: **pages** | A joiner gets the whole event, in order, and one fault costs it nothing. A new home plays the recording. |
| New: **polls by datagram** | No answer is larger than its inquiry. Played bytes are counted once. A change reaches every home within 45 s. |
| New: **sick servers** | One that is thin, stutters, loses packets, is deaf or mute, loses large packets or has its TCP port shut costs a steady viewer no segment. |
| New: `liveOrder` | An application that plays down it skips and repeats nothing. It may go forward at a leap, as all watchers do. |

**Not judged here:**

- A peer that sends bad bytes. Caches and slivers are spoiled on disk, but boxes check what they read.
- Placement's 30 ms, the rates at scale, prediction, hedging, and the three storms.
- DASH, fMP4, encrypted titles, fallbacks, real players, and a takeover on another encoder.
- Routers, porters, IPv6, ISPs, subscribers' tokens, hours and budgets for filling, ARM and Android.
- A fixed delay on a server's line, since this kernel has no `netem`. That `status` names a sick server.
- Restores, cloned disks, wrong clocks, and upgrades.
- Freezes and refusals while faults overlap, or in `cap` and `short`.

Three excuses are inherited from the recorder of 0.5.0. A fetch may be late by as long as its process stood still. Up to 0.5 s more is only counted, on an overloaded machine, in a process's first 10 s or on a deadline under 0.35 s.
An origin's retransmissions are left out for 3 s after a fault of the network begins.

## Seed 6102: an application could do the same

In 0.6.0, four homes of the library froze for 45 s after a takeover, and the test's driver was suspected. The old recorder repeated it at d5689539: six homes of 15 played nothing for 18 to 51 s.

**A wrong guess.** The driver polls 60 times at 0.7 s, which is nearly 45 s, so it seemed to be waiting for a new edition to grow. The record showed 23 refusals in that time, and no waiting.

A takeover in a new edition goes on with the old numbers, here from about 117, but earlier ones exist only under the old id. A home that played 20 to 40 segments behind the edge moved to the new id, and was refused each earlier number as `UNAVAILABLE`, with a time to retry.
The manual said only that a track "may start above 0", and no call gave the start. The driver skipped what was refused, and so got out. An application that retried, as the manual's example does, would have stood still for good.

So the fault was the library's. It now has `liveOrder`, and the driver uses that as the manual says.

## What the runs found

| Finding | Seen | Then |
|---|---|---|
| An application behind the edge froze at a new edition | 6102 | `liveOrder`, in d272b4ea |
| A request for a segment that the publisher had yet to read was silent for 7.1 to 9.2 s on a starved box | Seeds 1 and 2 | Fixed in 35180075. It was 7.07 s once more, in seed 6, with timers 4.7 s late. |
| `centralBytes()` exceeded the segment when two origins sent the same chunk. The home then reported a negative count, which schedulers rejected, and 31 MB of 590 were never counted. | Seed 5 | Fixed in eea86105 |
| Parts did not return "when right again", but after rests that grow fourfold | Seed 5 | The manual now says so, and the rule goes by the rest that the publisher logs |
| A part that the gateway had listed or hinted at got 404 | Eight runs, starved or not. In the two that were read, the player was about 15 s behind, and other homes had had that part. The test's player works off a backlog without reloading. | Not traced: a [sighting](sightings.md) |
| `liveOrder` counted each index that it fetched as played, so played bytes were 2% too high | Seed 7, and every run until the fix | Fixed in 62a131d2 |
| A scheduler on an empty disk logged a `NullPointerException` at a home's report | Seed 7 | Fixed in 86d191e8. Seed 7104 then wiped a scheduler, and held. |
| Two rungs had one discontinuity at different numbers | Seed 7112 | A [sighting](sightings.md) |
| After every origin had been dead, `liveOrder` listed a new edition's segments without the 46 that were still to be sent, and two applications skipped them. A third lost its last key in a leap. | Seed 7101 | A known issue. The manual now says where to go on. |

## Runs before the last fixes

The machine was shared, and most of these ran starved. They count for bytes, slots, credit and the cap, and say little of time. "Late" is the latest that a timer fired in a process that was not paused.

| Seed, seconds, flavour | At | Faults | Requests | Most load | Late | Result |
|---|---|--:|--:|--:|--:|---|
| 6102 150 `sites`, old recorder | d5689539 | 4 | 13,541 | 651 | | Broke 4: the freeze, a silence of 7.005 s, a lease of 4.6 s, and one box was unlisted in the last sample |
| 1 70 `sick` | d5689539 | 2 | 13,463 | 333 | 9.9 s | Broke 12. Two were the recorder's, whose filter lost small packets, so proofs were not judged. The others were silences, refusals, a freeze of 39 s, long leases and the part's 404. |
| 2 100 `sick` | d5689539 | 3 | 11,289 | 248 | 3.2 s | Broke 2, both on an event's past that was still unread. Runs now wait for it. |
| 3 100 `slivers` | d5689539 | | | | | Stopped before any fault. Other titles had filled the caches first, and shards then wait ten minutes before they cut. |
| 4 100 `slivers` | 33b59ba9 | | | | | Stopped before any fault. It waited for the middle rung's slivers too, but only the top rung got all 16 kinds in 7 minutes. |
| 5 150 `live` | 33b59ba9 | 17 | 19,131 | 381 | 6.3 s | Broke 6: played bytes, the rest of parts, a silence of 11 s, long leases, and two on refusals |
| 6102 150 `sites` | 35180075 | 4 | 17,363 | 454 | 7.7 s | Broke 17: two by `centralBytes()`, the part's 404, and 14 that hang on time, with a freeze of 109 s. Homes crossed 17 changes of edition in order. |
| 6 100 `slivers` | 35180075 | 14 | 20,449 | 406 | 4.7 s | Broke 18: `centralBytes()`, a skip at a leap, and 16 that hang on time. Four fetches ended late, one by 1.6 s. All 297 segments from parity were right, and all 74 requests played with no origin. |
| 7 150 `mixed` | db025c98 | 28 | 15,435 | 120 | 1.3 s | Broke 2: played bytes were 2% too high, and a scheduler logged a stack trace |

In none of them was a byte wrong, a slot exceeded, a balance off, or the cap passed.

**Long leases.** A starved box can send a last packet late: 8.1 s after the lease's first in one case, and over 4.4 s in 73 of 250,000 transfers. In those that were read, it left together with the lease's end. The rule was kept.

**Rules that were changed after a run.** The cap's rule now counts placement and receipts, which is stricter. The rule on parts waits out a rest, and the one on `liveOrder` allows a leap, both as the manual says.
The wire's reader first lost a box that had moved to its second port, and so found 63 receipts without proofs in seed 6. Read again, all 19,445 matched.

## Runs after the freeze

These had 14 cores. Three clusters at once starved them: that was the first three runs, and for a part the last three. 14c7d5f2 is the freeze's code with the fixes of lost orders, and 3b51efe8 has two more small fixes.
**6609cb68 has the release's code**, which adds three fixes to `liveOrder` and to the recall of lost segments.

| Seed, seconds, flavour | At | Faults | Requests | Most load | Late | Result |
|---|---|--:|--:|--:|--:|---|
| 6102 150 `sites` | 14c7d5f2 | 4 | 14,033 | 426 | 2.7 s | Broke 8: played bytes, the part's 404, one part that the rule did not know (below), and 5 on refused or late live requests. No home of the library froze. |
| 7106 280 `sick` | 14c7d5f2 | 8 | 18,417 | 435 | 2.2 s | Broke 6: played bytes, the part's 404, a silence of 7.1 s, and 3 on 63 refused live requests. Steady viewers got all 630 segments under the eight sicknesses. |
| 7101 100 `slivers` | 14c7d5f2 | 14 | 13,265 | 435 | 2.8 s | Broke 10: played bytes, the skip in `liveOrder`, a silence of 7.2 s, 6 long leases, 22 items on proofs, one `UNAVAILABLE` with no origin struck, a `revoke` that heard too few servers, and 3 on 10 refusals. All 516 segments from parity were right, and all 85 requests played with no origin. |
| 6102 150 `sites` | 3b51efe8 | 4 | 15,132 | 295 | 1.2 s | Broke only played bytes. The longest freeze was 7.4 s. |
| 7104 130 `live` | 3b51efe8 | 15 | 12,227 | 141 | 1.0 s | Broke only played bytes |
| 7107 130 `mixed` | 3b51efe8 | 17 | 13,232 | 203 | 1.0 s | Broke 2: played bytes, and the part's 404 |
| 7111 150 `sick` | **6609cb68** | 5 | 14,498 | 333 | 1.9 s | Broke 2, both by three parts' 404. Played bytes were exact, and steady viewers got all 334 segments. |
| 6102 150 `sites` | **6609cb68** | 4 | 12,648 | 333 | 3.3 s | Broke 4: the part's 404, and 3 on 11 refused live requests. No home of the library froze, and they crossed 15 changes of edition in order. |
| 7112 130 `cap` | **6609cb68** | 14 | 6,954 | 333 | 1.0 s | Broke 5 (below). The peak was 87% of the cap. |

**In none of these was a byte wrong, a slot exceeded, a balance off, or the cap passed, and every fetch of the library ended in time,** with the excuses above. But no run held every rule.

Of the five in `cap`, two are the product's: the part's 404, and a discontinuity. A publisher was killed between two rungs' segments, and its successor on another encoder put the discontinuity at number 9 on one rung and 10 on another.
The other three rules ask more than the manual, and were left as they are. `status` failed because viewers stalled, as it now should. An application lost its last key in a leap.
And players got the next programme after an `unpublish`, because a publisher that had been waiting for control listed the channel again while that command ran.

**Not run:** `calm`, `single`, `long`, `credit`, `keys` and `short`; and `slivers`, `live` and `mixed` on the release's code. No run of `slivers` had the CPU that it needs.
The refusals are put down to starvation because the runs with timers under 1.5 s late had none that the rules forbid. They were not traced one by one.

**One more rule was changed.** A part of 6,016 bytes matched none of the encoder's. It was exactly the rest of its segment, sent as the last part. The rule now takes that, and forbids any later part of that segment.
Only the model that changed these rules has read the changes.

## Was each thing exercised?

| | Evidence |
|---|---|
| Slivers | In 7101, 7,203 transfers asked for pieces of parity, by their decrypted requests. Every segment of the top rung was on disk in slivers, with parity. |
| Parts | But for `slivers` and `cap`, a run played 1,300 to 1,800, and boxes made 2,900 or more transfers on part tracks |
| Pages | But for `cap`, 68 to 340 came from boxes in a run, and origins were asked 34 to 133 times |
| Polls | But for `cap`, over 1,300 polls and 2,900 reports a run were answered by datagram, and some were declined |
| Sick servers | In 7106, each of the seven faults of the network caught 528 to 7,046 packets, and one origin stuttered 52 times |

Each of the 61 rules caught its doctored record: those on slivers in 7101, on played bytes in 7111, and the others in 7106.

## The cases of earlier releases

Each ran once on real processes, without its control, on a busy machine.

| List | At | Held | Did not |
|---|---|--:|---|
| `wrong`, `sick` | 14c7d5f2 | 10 of 10 | |
| `first` | 14c7d5f2, and five at 6609cb68 | 47 of 51 | `disk_clones_lose_credit` breaks its check of slots, which [cannot be fixed](../docs/limits.md#what-cannot-be-fixed). `origin_moved_by_name_doubles_cap` cannot run, and has [a copy](../tools/known-issues/fixed/origin_moved_by_name_doubles_cap.py). `missed_pass_loses_id` and `old_publisher_id_twice` need a publisher of 0.4.0 or earlier, which is refused. |
| `second` | 6609cb68 | 55 of 57 | `old_publisher_sets_numbers_back` and `low_cap_freezes_old_homes` need such programs too. |
| `earlier` | 80 at d5689539, and 109 at 6609cb68 | 186 of 189 | `long_range_is_dropped` is a known issue. The other two are below. |

**`known_dash_timeline_rewritten` broke in three runs of three, and held on 0.6.0.** Its client reloads the MPD from the first URL, and so is taken for a newcomer, who gets [the period that a leap passed over](pages.md). A copy that follows the MPD's `Location` held.
That is a step back for clients that ignore it, and is now [a known issue](../tools/known-issues/cases/leap_renames_dash_times.py).

**`five_exports_cut_each_other_off` could not run,** twice: its load did not end in 200 s. We first blamed the busy machine. But it starts no origin, so the ledger probably has only its floor of the cap to answer with.
A copy that differed only in starting the whole cluster held.
