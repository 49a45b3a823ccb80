# Three origins keep a channel

## Problem

At 40 origins and 200 channels, 0.4.0's first origin would copy 82 Gbps (computed). Each origin sent 105,000 announcements a second, forty idle ones took four cores probing each other, and one dead origin had all compare all channels with all.

## Choices

The options that lost were set aside by reasoning, not built.

| Question | Chosen | Instead of |
|---|---|---|
| Who keeps an edition | A hash of its id, spread over sites | A list in control, which would need control to move. A hash of the name could never get away from three dead keepers. Dealing ids round is more even, but a new origin would move every channel. |
| When the keepers change | A *circle* of all that may have taken an upload travels with the term, and a claim must reach it all | A new edition, which restarts relays. Claiming only the present keepers would miss one whose directory is late. |
| Announcing | Two heralds in each region, gathered for 25 ms only while news is frequent | Keepers telling every shard: 3,400 a second with 4 s segments, and about 18,000 with parts of 0.5 s (computed, polls included). A fixed wait would delay a lone channel too. |
| A ticket beyond the known edge | The store decides, and asks the other keepers | The core's edge, which is a second late while a copy waits for a dead keeper, and stale on an old disk |
| Probes | In turn, and at once when in doubt | Gossip, which does not tell whether this origin reaches that one |
| Missed copies | Counted for each origin | One count, which changes at every upload while any origin is dead |

## Results

One run each, on three cores of a machine whose load was 100 to 170.

| | Result |
|---|---|
| Datagrams from one origin that has all 200 channels, to 274 shards in 18 regions, answers to polls included. It was told of segments without uploads. | 2,740 a second with 4 s segments; 2,710 with parts of 0.5 s |
| 39 idle origins in two JVMs | 0.81 cores, of which 0.36 compiling |
| Six origins in three sites; one site with control's leader killed for 40 s, cut off for 55 s with a takeover, then back with old disks | 0 of 5,391 requests refused, none wrong |
| Six origins upgraded in turn under 0.4.0's publishers and homes, then an old standby's takeover and a new publisher | 4 of 7,016 refused as too slow, not traced; none wrong |

## What failed

**Overload fed on itself.** With 200 channels' real uploads on those cores, two origins and forty both collapsed: calls timed out, each timeout cost a handshake, and neither had recovered when the run ended. Four multipliers were found and removed.
Every origin asked all others for its lease. A channel that was new was compared with all forty. A failing upload was tried at all forty, which sent 34 times the mean to the one that still answered. A late copy was cancelled, and then repaired.
Forty origins on three cores still failed uploads for two minutes after that, at 7 a second. Then they recovered, with one dead by then: the busiest took in 43 KB/s for a mean of 26, and all together got 399 TLS writes a second.
They kept 5 to 23 channels each, for a mean of 15. Their chores took a core, probably ranking keepers, which are now remembered; that run was not repeated.

## Details, as of 0.6.0

An origin that is no keeper: For viewers it fetches each segment once, from its own site first and from the next keeper too after 0.2 s, and holds it for 30 s in up to an eighth of its heap.

A claim has to reach past keepers too, but for those that the publisher knew to be retired.

When a keeper is cut off from the others: The publisher sends each segment to the keepers that were left out, within about a second. That takes up to three times its line, until the keeper has lost its share of the cap and is passed over.

While an origin of 0.4.0 is running, every origin keeps every channel.

Up to four origins probe each other twice a second. More take turns, each within 20 s, but any whose call fails or takes 0.25 s is probed at once. So it can take that long to fetch a missed live copy, or for every origin to count a frozen channel.
