# Leads on the core and the origins

| Lead | Verdict |
|---|---|
| Uploads wait out their 25 s on an origin whose disk hangs | [Fixed](../bugs/hung_origin_writes_freeze_live.md). An on-demand upload can still wait up to 12 s once for the hung origin, and its last check 25 s. |
| An emptied origin counts nothing of a live title as lacking | [Fixed](../bugs/empty_origin_hides_live_recording.md) |
| An origin that was paused reports healthy shards as down | [Fixed](../bugs/lone_origin_blames_shards.md). One that cannot hear a single shard still reports it; homes then ask another, which breaks no promise. |
| A start that cannot be served holds up the home | [Fixed](../bugs/stuck_start_blocks_home.md) |
| A `RunCopy` never asks an origin again | [Fixed earlier](../bugs/late_live_segment_is_refused.md) |
| Two ladders that share a lowest rung remove each other's parts | [Fixed earlier](../bugs/ladder_change_stops_viewers.md) for a ladder that replaces another. Two that are listed at once are [with the scheduler's](scheduler.md). |
| The library returns a wrong rung; a fetch is orphaned | [Fixed earlier](../bugs/rerunged_request_dropped.md) |
| A beat is overwritten; a longer route looks like overload | Fixed earlier: [the beat](../bugs/beat_overwritten.md), [the route](../bugs/longer_route_stops_copies.md) |
| A home remembers only one failed origin | Fixed earlier: `CutOffServersTest.twoOriginsThatHomesCannotReachCostNoRequest` |
| A suspended box exceeds its slots | [Shown not to happen](../bugs/twin_boxes_lose_credit.md) |
| One identity on two boxes exceeds its slots | [No fix is possible](../bugs/twin_boxes_lose_credit.md); the same run showed lost credit, which is open |
| `Repair` does not compare hashes | Not tried. It takes [the rare history left here](../bugs/resumed_id_has_two_contents.md), and an origin could not tell which content is right. |
| `Census.isOutage` lasts 10 minutes | [Fixed](../bugs/outage_stops_copies_for_ten_minutes.md) |
| A home never leaves an origin that is merely full | [Fixed](../bugs/full_origin_is_never_left.md) |
| With the only origin killed, the reason was `TOO_SLOW` | [Fixed](../bugs/dead_origin_refused_late.md) |
| More than 16 tickets at once under one pass are turned away | No broken promise. They are, and are tried again in time: `OriginOutageTest.ticketsThatOvertakeEachOtherCostOnlyARetry`, with 39 in reverse order. |
| `Fetch.isBack` lets an abandoned top rung go first on an unknown line | Shown to cost no request on lines of 1.5 to 5 times the lowest rung: `AdviceTest.onAThinLineARequestThatThePlayerHasLeftCostsNoLowerOne`. No real player was tried. |
| `inbound_mbps = 0` no longer bounds the link | Shown not to happen. Such a region's homes list no other region's shards (`Search`), and those name no box for them (`Shard`). World 3 at 300 boxes, which has 0 and loses a scheduler, counts no ask or grant abroad. Above 0, lowest rungs and copies do cross, as the manual says; the harm of that [is less now](../bugs/worlds_collapse.md). |
| Players are promised a rung that cannot be delivered, and are then refused | No broken promise: the refusal comes in time, and no promise says that advice holds through a fault. World 70198 still refuses 2,613. Not tried again. |
| A small live crowd on a small cap collapses | No broken promise. It was measured on older cores. Its one scenario that is kept, `homes-match` on seed 1, now refuses nothing, for 25,108. The crowd of 150 was not rebuilt. |
