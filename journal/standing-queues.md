# Why a shard seemed not to recover

**Problem.** Five seconds after three times overload, p99.9 should be within 30 ms again. Twice, on busy cores, a shard of 500,000 boxes was not. For several releases, odd runs without any overload have also had a p99.9 near 180 ms.

**We guessed that something lingers:** lost beats, rejoins, or relays that the overload enlisted. With the shard's counters read each second, nothing did. A shard of 305,000 boxes on busy cores shed its last ask within a second of the overload's end,
and lost 220 boxes to dropped beats. Its p99.9 was 186 ms all the same, because 19 s later it waited 320 ms of one second for a core, and shed 2,156 asks. So the failure was a second, unrelated stall.

**Why a stall is so dear.** A viewer on a short path repeats its ask after 13 ms. Behind a longer queue every ask thus comes twice, and a shard that was over half busy can no longer catch up. After 100 ms it sheds, an ask and its repeat alike, and the third ask waits 150 ms.

| Option | Outcome |
|---|---|
| Drop a repeat that arrived before its answer left | In the test's model the queue then settled at 14 ms, where repeats just follow their answers, and shedding began all the same. |
| **The same, allowing 20 ms for the two to cross** | Kept. It acts only behind a queue of over 5 ms. If the late answer is lost, the viewer waits for its third ask. |
| Spare the repeat of an ask that was shed | Not built. In a real overload nothing would be shed in the end. |

**What it gained alone.** Two shards of 305,000 boxes ran side by side on busy cores at 60,000 requests a second, each stopped for 22 ms every 3 s. One run each.

| | Asks shed | Repeated | p99, ms | p99.9 |
|---|--:|--:|--:|--:|
| Before | 7,932 | 13,533 | 180 | 201 |
| After | 3,558 | 6,824 | 29 | 187 |

In a region with several shards, a repeat for a run goes to another shard, so there this helps only live viewers.

**On cores of its own,** a shard of 509,000 boxes was offered three times its 100,000 requests a second, three times over. From 5 s afterwards p99.9 was 7.9, 9.0 and 9.8 ms. During the overload it answered in time the asks of 116,000 to 159,000 requests a second.
The build from before this change also recovered there, on the `full` mix, so these runs do not show that the change was needed.

**Since [traced](stalls-of-shards.md).** Four of six runs at 80,000 or 100,000 a second had a p99.9 of 190 to 210 ms without any overload, on cores of their own, and two of twenty at 40,000. The generator was on time.
Timing every batch and tick on busy cores found none, once warm, that took 14 ms of CPU. Next to try: the first touch of fresh heap on a virtual machine, since a request still allocates 700 bytes.
