# Origins that took no requests kept their shares of the cap

**Found by** a model tester of the cap.

**How it showed.** Two origins were added to one, while viewers needed 60% of the cap. While they copied the catalogue, nine requests in ten were refused with two thirds of the cap idle.

**Cause.** Control gave a share to every origin that it heard, and never learnt that one stood back.

**Fix.** An origin that has stood back for 4 s, being far behind or stuck, says so in its renewals. Control treats it as absent until it asks for its share again.

With two origins that alone would have been worse than the bug: they need no leases, so if the first died holding all of the cap, the second could never have had any.
So one of two needs no lease on its half, but holds the rest under one, from control, the other origin or most witnesses. Both now pledge, as three do.

A model tester read that this failed for two origins of four, and for one of two if the cap changed meanwhile; the model confirmed both. A surplus now takes more than half of any even number of origins,
and control keeps the loosest terms on which each may hold one (`theHalfThatStoodBackGetAllThatTheLostHalfCannotSend`).

At first an origin that returned empty asked for its share at its start, and gave it up again 7 s later. It now asks only once it takes requests.

**Not chosen.** Having such an origin take what the others turn away, and read it through: that fills the link which it is copying over, and a stuck disk cannot do it.

**Costs.**

- If the first of two dies while the second stands back, the second sends nothing for about 12 s. It used to serve what it had at once.
- If more than half of the origins are lost while the rest stand back, those have no share until one returns or is retired.
- Half of the origins that reach neither control nor most witnesses keep only their even shares.
- An origin that catches up while control is down gets no share until control returns, if it is one of two. The other goes on with all of it.
- A restored control that resumes without most witnesses now holds the cap back for any two silent origins. It used to take more than half of three or more.

**Left.** The tester's other trigger empties an origin under viewers who need 80% of the cap. The share now moves, and 22 of 24 Mbps are sent, but the script still breaks: from 25 to 45 s after the kill, a quarter of requests
were refused with three origins, before that last change, and a third, a third and 14% in three runs with two. In the one that went on, that fell to 3% from 53 s, and to none from 76 s. It looks like a backlog that drains with little room to spare, and was not traced.
Twice, with three origins, 2 to 3% were refused before any fault. `emptied_origin_leaves_backlog` shows it.
A later build refused 13 of 240. The script's viewers ask at eight times the speed of play, and an origin believes their urgency up to three times. At the speed of play, 3 of 120 were refused. That is one run each, so it does not settle the cause. No fix has been tried.

**It no longer shows in 0.7.0.** With [turns](../turns.md), four runs refused 3, 2, 0 and 0 of 240, and one run of 89be61a6, before them, refused 0. So turns are not the cure, and which change was is not known.
A model of the same viewers on the test stage recovered within 2 s of the share's return. The script is unchanged, and is now among the fixed ones.

**Also fixed.** `apply --stopped` was ignored if the retired origin held nothing, though the word lets other shares move. That is from reading.

**Tests.** In `LeasedCapTest`: `addedOriginsLeaveTheCapToTheFirstUntilTheyTakeRequests`, `oneOfTwoThatStoodBackGetsItsHalfThoughTheOtherIsCutOffWithIt`, and the seeded
`soItDoesWhileOriginsStandBackAndServersLag`, which was run once on 5,000 seeds. The tester's script holds.
