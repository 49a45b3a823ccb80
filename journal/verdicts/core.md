# Verdicts: schedulers, boxes, viewers and the peer path

"Not reached" means that nothing was run or changed.

| Id | Verdict | Evidence |
|---|---|---|
| K59, K137: a liar that knows the queue, or has a clock 1% slow | No longer as recorded | At a limit of 16 Mbps, behind 7 to 200 ms, the household keeps 79 to 99%, where [16% was recorded](../false-arrivals.md). Two of those ten miss the mark of 80% by a point. `PeerCongestionTest.behindAShortBufferALiarUnderALowLimitLeavesTheHouseholdMostOfItsLine` pins three. |
| K59, K137: one that really delays packets | Open; no fix was tried | It leaves 37 to 49% behind 200 ms, and its round trip is that of a long route. `PeerCongestionTest.aViewerThatDelaysPacketsByWhatTheQueueDoesNotLeavesTheHouseholdItsLine` is expected to fail. |
| K59, K137: false acknowledgements | Not reached | Skipped packet numbers would expose those, but not the liar above. |
| K60, K127 | Open, as before | [Hoarding](../hoarding.md) has the earlier try. `LiarsTest.aLiarHoldsNoMoreSlotsThanAnHonestHomesTwelve` still fails, as expected. Ranks and false reports were not reached. |
| K73 | Not reached | |
| K94 | Open, as before; no new try | `SearchTest.twoOrdinaryWorldsMeetTheMarks` still fails, as expected. [Earlier tries](../bugs/worlds_collapse.md). |
| K95 | Fixed behind short queues; open behind one of 2 s | [The entry](../bugs/sudden_squeeze_refuses_all.md) |
| K96, K97 | Not reached | |
| K99 | Open, as before; no new try | Seed 910533 still fails, as [no cache holds a run](../bugs/top_rung_returns_late.md). 910719 and 930772 pass, the second perhaps by chance. |
| K100, K101, K102 | Not reached | |
| K103 | Fixed | [The entry](../bugs/live_advice_ignores_free_cap.md) |
| K115 | Not reached | |
| K116: no shard answers; starting origins | Fixed | [The entry](../bugs/home_stays_at_useless_origin.md) |
| K116: a second stall | Not reproduced | `TwoOriginsTest.theOnlyOriginThatHasATitleIsWaitedForThroughEachOfItsStalls` passed before any change. |
| K116: an outage of over 8 s; signed URLs | Not reached | |
| K118 | Fixed | [The entry](../bugs/restarted_holder_is_avoided.md) |
| K119 | Open, as before; no new try | A witness is an address that the home has no flow to, and such a cluster has only one that answers greetings. `ReachTest` has the expected failure. |
| K120 | Not reached | |
| K121: three slow far boxes | Fixed if they are over a minute apart | `NeighboursTest.slowBoxesThatAreMinutesApartShowNoFullLink`, seen to fail without it. Closer ones still count as [a full link](../bugs/one_slow_far_box_shuts_region.md). The other triggers were not reached. |
| K122, K123 | Not reached | |
