# The small side of a partition denied published segments

**Found by** a model tester of the core.

**How it showed.** Homes, a scheduler and an origin lost the two sites where a channel went on. Every request for the next segment got `NOT_PUBLISHED`, and reloads got the frozen playlist and not the fallback.
With two origins, `fetchNewest` also gave an old segment as the newest. A home was better off reaching no server at all.

**Cause.** `EdgeProbe` took any opinion as final once it had asked everyone, though the rest were silent. `Stream.reason` believed any edge that a shard had named.
By reading, the probe also asked only four origins, and so could miss all three keepers among seven.

**Fix.** An overdue edge is final only if a shard hears every origin, or two origins name an edge, or too few are silent to be most of a channel's keepers. Origins are asked four at a time until then.
Otherwise the reason is `UNAVAILABLE`, and no old segment passes for the newest. A request for a due segment goes by the origins that have not answered the home's bids.
A gateway whose channel has stood still for 15 s in that state redirects reloads to the fallback.

**Not `NO_SCHEDULER`,** as the tester suggested. A scheduler has answered, and a gateway would then refuse to tune in to a stalled channel while one of two origins is down.

**Left as it was.** Without a fallback a gateway still serves the old playlist, and 404 for what that does not list, as in any outage of all origins. Players wait on that, and give up on errors.
A shard that had just restarted was believed for a segment and a quarter, until [a later fix](restarted_shard_believes_old_edge.md).

**Cost.** While the only origin or one of two is down, a channel that stands still or has not begun is `UNAVAILABLE`, not `NOT_PUBLISHED`, and its viewers go to the fallback after 15 s.
A paused player then cannot get a playlist that it missed. With many origins and a keeper down, a probe may ask all of them.

**Tests.** `CutOffServersTest.theSmallSideOfASplitNeitherDeniesASegmentNorTakesAnOldOneForTheNewest`, seen to fail first. Two beside it, and one in `OpenTitleTest`, pin the rest.
The tester's case held on real processes, once with three origins and once with two. No real player was tried.
