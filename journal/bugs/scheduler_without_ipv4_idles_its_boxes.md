# scheduler_without_ipv4_idles_its_boxes

**Open.** Found by a model tester of the core.

**How it shows.** With the manual's example of hosts, an origin with only IPv4 and a scheduler with only IPv6, that scheduler gave no grant in 50 s. Its five boxes sent nothing, while the other three sent 94 MB.
No request was refused or wrong, and `status` passed. A firewall between the two does the same.

**Cause,** from reading. A shard's socket has its host's one family, so its polls reach no origin. Origins then tell the other shards that it is down, and viewers pass it over. Its boxes are not told, and stay.

**Not tried yet.** A shard that hears no origin, while others do, could drain its boxes. `status` could name it. Refusing such a `cluster.toml` would stop clusters that run today.

**Test.** The script of this name in `tools/known-issues/cases`.
