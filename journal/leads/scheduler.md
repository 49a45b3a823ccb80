# Leads on the scheduler

| Lead | Verdict |
|---|---|
| Grant numbers overflow | [Fixed](../bugs/grant_numbers_overflow.md) |
| A scheduler without descriptors stops | [Fixed](../bugs/side_port_stops_scheduler.md) |
| A channel cannot use another region | [Fixed](../bugs/live_edge_needs_own_region.md) |
| Two live channels in one home rest each other at every segment | Does not happen, by reading: only a title's first index, its first segment and a seek count as a start (`OpenTitle.load`, `Guide.moveTo`). No players were run. |
| Two ladders that share a lowest rung, listed at once | No request was lost when viewers went from one to the other and the first's relays stopped: `LadderChangeTest.twoLaddersThatShareALowestRungAreBothPlayedFromRelays`. Its caches do not serve bytes. By reading, a box that relays one stripe of both still drops the other's parts of that rung, which costs a viewer a try. |
| A live track's mean size is never renewed | [Fixed earlier](../bugs/slate_start_stalls_browsers.md), by reading: a rung counts as at least half of its declared bandwidth, and relays count real bytes. |
| A dishonest home holds 30 slots through each shard | **Open,** and a stated limit. [A limit of 12 was tried](../hoarding.md#twelve-grants). |
| A first lease takes three round trips | **Open.** It is a mark of speed, and was left alone. |
