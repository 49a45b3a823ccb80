# Getting lost segments back from boxes

## Problem

A live segment that only lost disks had, and that the encoder had deleted, stayed listed and was refused. Boxes may still have it: whoever [starts over](start-over.md) has its run copied, and they keep that for half an hour after its last use.
So the recording played for a while from boxes, and then lost those segments for good.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Boxes upload to origins | A new message, and a way in for 14M untrusted hosts. Boxes of 0.6.0 would not. |
| Origins fetch from boxes | It would work after the publisher has gone too. But lost disks usually mean a new edition on other keepers, and only a publisher can give a segment a place there. |
| A spare encoder's same moments | They are other bytes, and in HLS only an estimate says which moments they are. A wrong guess would be signed as the event. A spare that makes the same bytes already mends them, by their checksums, once it has taken over. |
| Mark them as gaps | Nobody can know that no disk and no box will return. A gap drops the only reference to the bytes, and players would skip what boxes still give. |
| **The publisher fetches them as a viewer** | Chosen. Shards, boxes, signatures and pay needed no rule, and neither did formats. |

## How it goes

[The audit](pages.md#a-standing-audit) finds what is missing, and asks the encoder first. `Recall` asks for the rest, three at a time, in the order of play. `BoxCopies` enrols a viewer in a region when it first has to ask there, and tries each region in turn.
A content must bear the publisher's signature for its key, and match the index's checksum. It then goes back as one from the encoder would.

A box that is busy or out of reach looks like none, so a segment is asked for after its audits 1, 2, 4 and 8, then after every 16th, and once more before the end.
At first it got three tries, which a minute without control or schedulers used up. Counting only tries that reached a box was not built: a viewer cannot tell which did.
Only a segment that comes back counts as headway, so boxes that have nothing hold the end up no longer than a silent encoder does.

## Checks

Seven cases in `LostPastTest` failed without it. In `lost_disks_take_what_boxes_have`, on real processes, three boxes held an event's first 16 segments, the encoder deleted those, and both origins were emptied.
Before, the origins were still unhealthy after 120 s. Now the recording had all 125 moments with every box killed. That is one run each, in one region.
Three more cases, with boxes that return after 2 or 12 minutes or just before the end, failed with three tries. They are in virtual time only.

## After the end

A rerun on a finished recording now does the same (`Restoration`). Replacing the recording would need an encoder that has all of it, and a further edition would need a new index. So each segment goes back under its own key, by the
route that origins use for copies. That needs no term, since the bytes are those that were signed. `Mending` puts back in place only its own edition's segments, so a recording in several editions gets one mending for each.

Matching the encoder's segments by checksum alone was the first plan, and was dropped unbuilt. With segments of one size, 5,000 lost among 20,000 would meet a false CRC-32C once in fifty runs. `Mending` also compares names.
A rerun gives an edition up after two passes that bring nothing, or 30 s without a segment.

## What is left

- It needs a publisher, and control, to enrol. A cluster that takes only device tokens refuses that viewer, and the publisher says so.
- A miss takes up to 6 s for each region, so a long past that no box has is searched slowly, and the end does not wait for that.
- Keys never go through peers.
- The viewer's refusals count as any home's.
