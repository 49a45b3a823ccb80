# Who can reach each port

**Problem.** `--gateway 0.0.0.0:8080` served a segment to a host outside the home, by the box's IPv6 address. The JDK opens sockets of both families, and binds `0.0.0.0` as `::`.
Every TCP listener had that fault: metrics, the dashboard, and under `bind = "0.0.0.0"` the servers' admin and Raft ports, whose firewall rules may be for IPv4 alone.

| Option | Verdict |
|---|---|
| A socket of the address's family | Netty can, but the JDK's HTTP server and `ServerSocket` cannot. |
| Refuse IPv6 callers after `accept` | They would still reach the TLS handshake, and take places among the 2,048 connections. |
| `java.net.preferIPv4Stack` | Takes IPv6 from peers too. |
| Bind `::ffff:0.0.0.0` | Chosen: one call serves all three kinds of listener, and the kernel refuses. Tried on Linux only. |

A server whose `host` is IPv6 and whose `bind` is `0.0.0.0` worked by that fault. It now binds `::` on purpose.

**The family is not the whole of it.** `[::]`, the box's own IPv6 address, a forwarded port or a box straight on the modem all opened the gateway too. So it now looks at who calls.

| Who counts as the home | Verdict |
|---|---|
| The host's own links | Shuts out a television on a second subnet, and every player of a box in a container. Lets in the ISP's other customers, if the box has the public IPv4 address. |
| Private addresses alone | Shuts out a television that calls by IPv6, as it will if the box has a name. |
| Private addresses, the host's own, and its IPv6 /64s | Chosen. Carriers' 100.64.0.0/10 is left out, and some VPNs use it, so `--gateway-network` can add networks. |

**Left as they were.** UDP sockets and an origin's TCP port take both families on either wildcard. They are meant for the internet and check a seal on everything, and a box would lose its IPv6 peers.
A box's `--metrics` gets the rule of the family alone, since Prometheus is not in the home.

**Tests.** `HomeNetworkTest`, `ListenerTest` and `AddressesTest`.
