# On a narrow line whose router answers by ICMP, every packet was fragmented

**Found by** a model tester of credit and homes' lines; a model reader of the specifications found a second way in, through trains.

**How it showed.** With an MTU of 1,460, 5,746 of 5,878 datagrams left as two fragments.

**Cause.** Only servers' sockets forbade fragments. After the first ICMP answer Linux split a box's wide try itself, so it arrived, and the route passed for wide.

**Fix.** Every socket forbids fragments from its start, in both families, and without epoll too. A wide try now fails on the box, which counts as its loss.

**Cost.** An IPv4 path with an MTU under 1,260 no longer carries peers' packets in fragments. The manual has always asked for 1,280.

**Test.** `NativeUdpTest`, seen to fail first. It reads the socket's options, since a narrow route needs root.
