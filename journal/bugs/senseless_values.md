# Could a home's message stop a scheduler?

**Known from** the manual: any exception in a core stops its process, and one malformed segment key once did.

**The search.** `NonsenseTest` spoils bytes, so most of its datagrams fail early. It also cannot see an exception in a handler, which `Shard.onDatagram` counts as a malformed datagram.
`SenselessValuesTest` sends every message that a home can seal, to the shard, the origin, the ledger, boxes and a viewer. Each is well formed, most of its fields are right, and the others hold
extreme or random values. So any datagram that counts as malformed is a handler's own exception. It found none, and nothing stopped. Messages that only servers can seal are trusted, and were not tried.

**What reading the handlers found.** Neither was shown on real processes.

- A box's old copies are forgotten a second after its beats stop listing them. Beats that each listed new ones grew that list without bound, and every copy of every beat searched it,
  so one box could keep a shard busy. A shard now keeps two lists' worth at most.
- A join for term 0 matched a new member's empty term, and made a member with no address and no slots. It is now refused.

**Not chosen.** Taking the catch out of `Shard.onDatagram` would let any fault that this search missed stop every scheduler from a home. The tests require its counter to stay at zero instead.

**Tests.** `SenselessValuesTest`.
