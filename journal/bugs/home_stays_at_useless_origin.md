# Homes were refused though an origin could serve them (K116)

**Found by** reading, as what was left of [earlier](standing_back_refuses_viewers.md) fixes.

**How it showed.** In tests: with no shard answering, homes were refused when their origin died or stood back beside a sound one. When all origins started together, a title was `UNAVAILABLE` at once.

**Cause.** A home waited for a shard to give it a pass for another origin, though its own is good at any. An origin that does not lend says of every segment that it lacks it.

**Fix.** After two unanswered asks, a home takes its pass from an origin that has failed it to another. A shard says if it gives no pass because no origin lends. For 8 s from then, or from when all fell silent, "missing" does not end an on-demand request.

**Considered.** A starting origin could turn tickets away. But roots and copies stay with an origin that is merely full.

**Cost.** In those 8 s, a segment that really is missing may be refused only at its deadline.

**Tests.** In `TwoOriginsTest`, seen to fail without the fix: `norDoesItWhileNoShardAnswers`, `anOriginThatDiesWhileNoShardAnswersCostsNoRequest` and `originsThatAllStartTogetherAreNotBelievedToLackATitle`.
