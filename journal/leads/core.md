# Leads on the core and the origins

| Lead | Verdict |
|---|---|
| Uploads wait out their 25 s on an origin whose disk hangs | [Fixed](../bugs/hung_origin_writes_freeze_live.md). An on-demand upload can still wait up to 12 s once for the hung origin, and its last check 25 s. |
| An emptied origin counts nothing of a live title as lacking | [Fixed](../bugs/empty_origin_hides_live_recording.md) |
| An origin that was paused reports healthy shards as down | [Fixed](../bugs/lone_origin_blames_shards.md). One that cannot hear a single shard still reports it; homes then ask another, which breaks no promise. |
| A start that cannot be served holds up the home | [Fixed](../bugs/stuck_start_blocks_home.md) |
| A `RunCopy` never asks an origin again | [Fixed earlier](../bugs/late_live_segment_is_refused.md) |
| Two ladders that share a lowest rung remove each other's parts | [Fixed earlier](../bugs/ladder_change_stops_viewers.md) for a ladder that replaces another. Two that are listed at once: not tried. |
| The library returns a wrong rung; a fetch is orphaned | [Fixed earlier](../bugs/rerunged_request_dropped.md) |
| A beat is overwritten; a longer route looks like overload | Fixed earlier: [the beat](../bugs/beat_overwritten.md), [the route](../bugs/longer_route_stops_copies.md) |
| A home remembers only one failed origin | Fixed earlier: `CutOffServersTest.twoOriginsThatHomesCannotReachCostNoRequest` |
| A suspended box exceeds its slots | [Shown not to happen](../bugs/twin_boxes_lose_credit.md) |
| One identity on two boxes exceeds its slots | [No fix is possible](../bugs/twin_boxes_lose_credit.md); the same run showed lost credit, which is open |
| `Repair` does not compare hashes | Not tried. It takes [the rare history left here](../bugs/resumed_id_has_two_contents.md), and an origin could not tell which content is right. |
| `Census.isOutage` lasts 10 minutes | Not tried. By reading it is so: a silent box counts as known for 10 minutes, and a warm shard orders no copies meanwhile. It loses no data. |
| A home never leaves an origin that is merely full | Not tried |
| More than 16 tickets at once under one pass are turned away | Not tried |
| Two live channels in one home rest each other; a channel cannot use another region | Not tried |
| Grant numbers overflow; a scheduler without descriptors; live mean sizes | Not tried |
