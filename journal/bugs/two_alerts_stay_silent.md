# Two outages paged nobody

From a model tester's reading of the alerts.

**ChannelFrozen** needs all origins to agree. One that did not keep the channel, and heard none of its keepers, counted it as moving. It now counts a channel unless a keeper finds it moving. `StalledChannelsTest.anOriginThatHearsNoKeeperDoesNotContradictThem` has the rule; no cluster was run.

**NoOrigin** went by `up` alone, so origins that were up without leases raised only a ticket. It now also fires if none has a lease, unless the cap is 0. `alerts-test.yml` shows it.
