# A box earned nothing after 33 million grants in one term

**Found by** a model tester of the core, from reading.

**Cause.** A lease's number is 64 times its grant's, plus its index, in a signed integer. Past 2²⁵ grants it is negative, and the ledger rejects the receipt.
At two grants a second that takes six months without a restart of the box or its shard.

**Fix.** From 2²⁴ grants on, the shard answers a beat as it does a stranger's, and the box joins again for a new term. Old boxes do that too.

**Test.** `MembershipTest.aBoxBeginsANewTermBeforeItsGrantsRunOutOfNumbers`, written first: 4 of 10 MB were credited.
