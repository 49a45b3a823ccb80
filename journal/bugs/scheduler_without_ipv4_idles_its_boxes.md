# A scheduler with only IPv6, beside origins with only IPv4, idled its boxes while `status` passed

**Found by** a tester, who ran the manual's own example of a cluster.

**How it showed.** That scheduler kept its half of the boxes, and they sent next to nothing.

**Cause.** No datagram can pass between the two. A shard that hears no origin orders no copies, which is right while origins are down. Here the origins were well, so nothing failed a check.

**Fix.** `status` fails, and says what to change. A first try failed the scheduler's `/health`, which is for what a restart might cure, and kept the cluster from coming up. The check needs both that the directory lists no family in common and that the shard hears no origin, since `bind = "::"` can reach one all the same.
The manual's example no longer has this layout. Relaying between the families was not built: it would be a new path for the cap's reservations, to spare one address.

**Cost.** None. A scheduler that is apart from only some origins is not reported, since its boxes work.

**Test.** `ServerLayoutTest.aShardIsApartFromOriginsWithWhichItHasNoFamilyInCommon`, and the case.
