# A box stopped with status 70 on a host without IPv6

**Found by** a model tester of credit and the peer path.

**How it showed.** With the default `--listen`, a box threw `UnsupportedAddressTypeException` at its start. The library has the same path. Every test cluster gave `--listen`, which skips it.

**Cause.** `OwnAddresses` looks up a route to an IPv6 address. Where Java has no IPv6 the channel is IPv4 only, and that exception is unchecked.

**Fix.** It counts as having no route, for a server's address too. `PortableSocket` and Netty's connections, the other places that are given such an address, already did so.

**Test.** `OwnAddressesTest`.
