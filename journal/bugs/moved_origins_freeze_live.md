# Publishers never learnt of moved or added origins

Also added_origin_never_trimmed.

**Found by** a model tester of the operator's tools.

**How it showed.** Channels stood still once every origin had been moved. An added origin kept every live segment.

**Cause.** `OriginClient` kept the origins of `cluster.toml` as it was at the start.

**Fix.** `ClusterDestination` reads the directory every 2 s, and `OriginAddresses` follows it. A file that leads to the same origin through
another admin port, as through a tunnel, is still believed unless that port never answers.

**Cost.** One more question to control every 2 s from each publisher.

**Tests.** `OriginAddressesTest`, and `OriginUploadsTest.aPublisherWhoseFileIsOutOfDateUsesTheOriginsOfTheDirectory`.
