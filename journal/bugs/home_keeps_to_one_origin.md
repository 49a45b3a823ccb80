# A home kept to one origin while others had room (K98, K131)

**Found by** a drill with six origins of 13 Mbps, which refused 864 of 6,092 requests at 37% of the cap. The manual then gave it as a limit.

**Cause.** Shards send a home to the same origin each time, so homes that met at one stayed there. And one share could be too small for a segment that several could send.

**A fix that was undone.** A viewer turned from an origin that refused it or measured as slow, and asked a shard for another. That was ported from [the unreleased work](../unreleased-work.md).
But a home cannot tell a slow origin from its own line, and on real lines it [cost far more](thin_line_fetches_twice.md). Turning only on a refusal passed none of the cases.

**Fix.** The home measures nothing, since the shard knows each share. If a viewer's origin carries fewer than eight like it, the answer ends with up to six origins that the shard hears, and their shares.
A pass is good at any of them. A viewer that is turned away bids at once at the next that has not been full in the last 3 s. Of what cannot wait, it asks each only for the chunks that its share can send in 70% of the time left.
No chunk is asked of two origins. With one origin, or with large shares, no byte on the wire changes, and no decision.

The list takes only the room that an ask has left, so an answer that is full of grants has none. Older homes ignore it.

**Cost.** A viewer may hold six connections. With 48 homes at 12 origins that carry about 15, homes made 26,249 bids for 18,227, and played 110 of 1,440 segments for 130.
Both are far below what would fit, since a segment takes most of a request's time there, and a late bid wastes a share.

**Test.** `SmallSharesTest`, of which three cases were expected to fail. On real processes, two gateways played 14 segments of 4 Mbps each from four origins under a cap of 14 Mbps.
Before, two origins sent nothing, three requests were refused, and the segments were 36.9 s late in all. Now each origin sent 2.8 Mbps, none was refused, and they were 4.5 s late, all in the first three. Each was run once, on a busy machine.
The drill was not repeated, nor was a thin line on real processes.

**A hole that it left.** A model tester of homes saw by reading that the check of a server's messages ended before the new list, so one that was cut short stopped a home.
`NonsenseTest.norDoesAListOfSharesThatIsCutShortStopIt` was seen to fail before the check took it in.

## Details, as of 0.6.0

A viewer keeps to one origin, unless that one's share of the cap carries fewer than eight like it. The shard then names up to six, with their shares. The viewer turns from one that is full, and splits a segment that one could not send in time.
