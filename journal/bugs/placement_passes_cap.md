# Placement took central over the cap (K85, K133)

**Found by** the manual, which left placement, enrolment and receipts out of the promise.

**How it showed.** Twelve real homes that lent and played asked for far more than the cap. A firewall counted every IP packet from the ports that servers have for homes, for 30 s. One run each, on a busy machine, in Mbps:

| Cap | Origin | Placement | Directory | Receipts | All |
|---|--:|--:|--:|--:|--:|
| 2, before | 1.818 | 0.112 | 0.009 | 0.0002 | 1.940 |
| 0.5, before | 0.396 | 0.132 | 0.004 | 0.0003 | **0.532** |
| 0.5, after | 0.345 | 0.132 | 0.003 | 0.0002 | 0.481 |

**Fix.** A shard counts its datagrams to homes, and tells each origin its part of that rate in every `Poll`. The rate rises at once and fades over 5 s. The origin lowers its limiter by as much, up to half of its share.

| Not chosen | Why |
|---|---|
| A fixed share that holds placement back | Boxes could serve nobody under a small cap, and it would bind in a shortage, when placement matters most |
| A share that schedulers ask control for | Each change starts the wait for a dead origin's lease again, and the need rises just when servers fail |

A model tester read that a full cap then looked part idle. The dashboard and the alert now add `origin_placement_bytes_per_second`.

**Cost.** Content gets that much less under a full cap. A `Poll` is 4 bytes longer, and each datagram costs an addition, not timed. The simulator does not charge it.

**Left.** A sudden rise is charged up to 0.5 s late, and what passes half of the cap not at all. Receipts and enrolment were [counted later](enrolment_passes_cap.md): they took 25 bits a second for each home, and 2 KB once. Twenty enrolments a second beside a full cap of 2 Mbps made it 2.15 (`enrolment_passes_cap`).

**Tried for a crowd during a cut.** An origin was made to leave half its share unused while a listed shard is silent. `andForACrowdThatComesDuringTheCut` then passed. It was taken out: an origin cannot tell a cut from a death, so every dead scheduler would halve the cap, just when its boxes are out of use.
Holding the shard back has the opposite fault, since it cannot tell a cut from dead origins, when only boxes can serve.

**Test.** `PlacementUnderCapTest`, written with the fix. It does not cover the one line that lowers a real origin's limiter, which the runs above show.

## Details, as of 0.6.0

Shards tell origins what they send homes, at least every 0.4 s, and each origin leaves its part of that unused, or twice the last part while a shard is silent. A home takes under 1 kbps of it while idle, and about 10 while it searches in a shortage.
Control and the ledger do the same for enrolment, 3 KB a home, and for answers to receipts. None of these is held back, since boxes could then serve nobody. Together they never take more than half of a share.
