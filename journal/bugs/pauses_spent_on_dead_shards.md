# A home spends its rare tries on dead shards (open)

**Found by** a tester of all the loads, on real processes.

**How it shows.** Thirty homes started while all schedulers were dead. A minute later only another region's returned. Of the homes, 26 had nothing after 35 s, and 17 after 100. On 0.7.0 all played within 9 s.

**Cause** (read). `Silence` has one pause for the whole home, of up to 25 s. The one try after it goes wherever the home's `Search` stands, which is mostly a dead shard of its own region.

**Not fixed.** Next to try: give each try to the server that was tried longest ago, or let one turn try each scheduler once. Either changes what a fleet sends after a restart, so `restart_outlasts_its_flood` must be run with it.

**Test.** `DeadShardsTest.andTheOnlyOneThatHas`, which is expected to fail.
