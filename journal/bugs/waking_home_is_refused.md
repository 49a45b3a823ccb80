# waking_home_is_refused

**Found by** a model tester who ran a pilot as its operator.

**How it showed.** A home woke 3 s before its network. Once that was back, its first segment got 503 `NO_SCHEDULER`, though every server was well.

**Cause.** A capture showed TCP to the scheduler at once, but no datagram for 7 s. The home had looked up its own addresses while it had none, and kept that answer for 10 s.
Having no IPv4, it sent to the servers' IPv6 addresses, to which it had no route.

**Wrong guess.** That the asks which it made without a network had used up its allowance.

**Fix.** Having no address is believed for 0.2 s only. Choosing IPv4 meanwhile would have done the same harm to a home that wakes with IPv6 alone.

**Cost.** A host without any address looks five times a second while it has something to send. A host that swaps one family for the other without a pause still takes up to 10 s to notice.

**Test.** `OwnAddressesTest.aHostThatHadNoAddressSeesItsFirstAtOnce`.
