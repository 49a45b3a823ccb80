# An origin that stands back again refuses viewers, though the other is back and well

**Open. Found by** a model tester of the fixes, too late to change the core and test it again. It is what is left of [standing_back_refuses_viewers](standing_back_refuses_viewers.md), and no regression: homes of e04b115a were refused more.

**How it shows.** One of two origins has a hung disk and stands back. The other stalls for about 5 s. Within a second of its return, requests with 20 s end as `UNAVAILABLE` after about 0.7 s, though both origins have the segment.
At 6cf84bec, five of five stalls of 4.7 to 6.2 s gave 1 to 15 refusals among 60 homes. Twelve stalls of 4 s or less gave one in all, and four with the first origin dead gave none.

**Likely cause,** from reading. The hung origin takes over during the silence, and its homes avoid the other for 30 s. When it stands back again, it says "missing".
In `Download.onMissing`, `hasOther` is then false, and so is `mayHaveStalled()` after 3 s, so the home never turns back. It asks a shard only on the first miss, when the shard may still name the same origin, and gives up on the third.

**Fix to try.** Before the last miss counts, turn back once to an origin that is avoided only for its silence, however old that is. Or ask a shard on the second miss too, and rest until it can have polled the origins again.
Either must keep the 2 s for a segment that really is missing beside a dead origin. Neither was tried.

**Test.** `TwoOriginsTest.anOriginThatStandsBackAgainAfterTheOthersStallCostsNoRequest` is expected to fail: 7 of its 12 homes are refused as `UNAVAILABLE`.
It passes without the stall, if the second origin goes on lending, and if that one is dead instead.
