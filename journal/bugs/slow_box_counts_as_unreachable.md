# A box that answered late counted as a failed connection

**Found by** a model tester of the screens, who saw "Connected" at 20 to 50% for minutes, once, after switching uploads on and killing a scheduler.

**How it showed again.** At the first try on a busy machine: 0% for 70 s, while the home's own count of unreachable boxes was 0 and it played from peers.

**Wrong guess.** The dead scheduler. It plays no part.

**Cause.** A home reports a box after one unanswered greeting, so that the shard names another. The shard counted that as a failed connection, and took no second word on the grant. `status` judges by the same count.

**Fix.** The early review is now `UNANSWERED`, which does all that it did but is not counted. `UNREACHABLE` follows once the home gives up.

**Cost.** A new value on the wire, so schedulers are upgraded before homes. A failure is counted one ask later, as a success is. Homes of 0.5.0 are counted as before.

**Test.** `RoutersTest.aConnectionCountsAsFailedOnlyOnceItIsGivenUp`, seen to fail first.
