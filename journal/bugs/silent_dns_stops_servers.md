# A silent DNS server stopped every server's HTTPS

**Found by** a model that put each site of a cluster in a network of its own, where the resolver did not answer.

**How it showed.** The cluster never started, though `cluster.toml` had only addresses. Control elected a leader and called itself healthy, and every call to it ended with `no answer in 4000 ms`.
A site that takes the resolver with it would do the same to each new connection, and so to the renewal of leases.

**Cause.** The JDK's HTTPS server asks for each caller's name before the handshake (`SSLStreams`). One control replica had 37 threads waiting for that. Tests on loopback never saw it, since the hosts file names that address.

**Fix.** `NoReverseLookups` answers that no address has a name. Nothing in Hearthcast uses one.

**Tests.** `NoReverseLookupsTest`, and the audit's `sites`.

**Since then** the JDK's server has [been replaced](../doors.md) by one that looks up no name, and `NoReverseLookups` has gone with its test.
