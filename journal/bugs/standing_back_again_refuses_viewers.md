# An origin that stands back again refuses viewers, though the other is back and well

**Found by** a model tester of the fixes. It is what is left of [standing_back_refuses_viewers](standing_back_refuses_viewers.md), and no regression: homes of e04b115a were refused more.

**How it showed.** One of two origins has a hung disk and stands back. The other stalls for about 5 s. Within a second of its return, requests with 20 s end as `UNAVAILABLE` after about 0.7 s, though both origins have the segment.
At 6cf84bec, five of five stalls of 4.7 to 6.2 s gave 1 to 15 refusals among 60 homes. Twelve stalls of 4 s or less gave one in all, and four with the first origin dead gave none.

**Cause.** The hung origin takes over during the silence, and its homes avoid the other for 30 s. When it stands back again, it says "missing".
In `Download.onMissing`, `hasOther` is then false, and so is `mayHaveStalled()` after 3 s, so the home never turns back. It asks a shard only on the first miss, when the shard may still name the same origin, and gives up on the third.

**Fix.** Beside a failed origin, as already beside a sound one, a shard is asked after each miss but the last. The second ask comes 0.5 s after the first miss, and shards poll every 0.4 s, so its pass is for the origin that lends.
The home waits up to 0.25 s for it. Turning back to the silent origin without a shard's word was not tried again, since it [broke the 2 s](hiccup_turns_to_refilling_origin.md) before.

**Cost.** One more ask, and 0.25 s, for an awaited segment that really is missing while the home avoids every other origin: 1.0 s of virtual time against 0.76 s. A player that asks again does not wait again.
A home whose shard loses that poll, or takes over 0.25 s to answer, can still be refused, as in [the first entry](standing_back_refuses_viewers.md).

**Tests.** `TwoOriginsTest.anOriginThatStandsBackAgainAfterTheOthersStallCostsNoRequest` was seen to fail first, with 7 of its 12 homes refused. `whatOneOriginLacksWhileTheOtherIsDeadIsRefusedWithinTwoSeconds` pins what the fix must keep.
Its first draft allowed 1 s, which nothing promises, and showed the cost above.

On real processes, with 60 homes, five stalls of 4.7 to 7 s gave 3 to 11 refusals each without the fix, and none with it.
