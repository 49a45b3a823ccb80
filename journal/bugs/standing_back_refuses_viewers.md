# When one origin stood back, its viewers were refused, though the other was idle

**Found by** a model tester of the core under faults.

**How it showed.** One of two origins had a frozen or full disk, and stopped lending. In the next 1.5 s, 11 of 40 homes were refused as `UNAVAILABLE`, after under a second. Killing it cost nothing.

**Cause.** An origin that does not lend answers "missing". The home then wanted a pass for the other, but that ask waited out its search's pause, and three misses at one origin ended the request.

**Fix.** While a player waits, and the home has no pass for another origin, a miss asks a shard at once, as a failed origin already did. That is at most two more asks for a request.

**What is left.** If no shard answers for about 0.7 s, three misses at one origin still end the request. Waiting longer would break the 2 s for a segment that really is missing.

**Test.** `TwoOriginsTest.anOriginThatStandsBackCostsNoRequest`, written first and seen to fail. The case held with a frozen disk and with a full one, and so did its control.
