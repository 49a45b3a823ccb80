# Reaching boxes behind routers

## The problem

0.2.0 dialled boxes on their ports. In the modelled homes about nine in ten are behind a router that drops that.

| Option | Against it |
|---|---|
| ICE for each connection | Several round trips through a signalling server for every stranger, and the scheduler learns nothing to choose by |
| Relaying through servers | Spends the cap, which is 1.1% of demand |
| Guessing a symmetric router's ports | Hundreds of datagrams a connection, and no guarantee |
| **Learn the router's kind once, and introduce only pairs that can connect** | A symmetric viewer without IPv6 has about a quarter of the boxes to choose from |

Only the last was built; the others were ruled out on these grounds. A home greets two servers: different addresses mean a symmetric router, and an answer from another port
means one that does not filter by port. A lost datagram makes it look stricter, which costs choice and never a connection. The shard's notice to the box and its answer to
the viewer leave together, and both sides punch. A viewer's first datagram has a TTL of 2, so that it opens its own router without reaching the other one early.

Open boxes are scarce, so their score is cut for viewers who could use others, and symmetric boxes go to whoever can use them.

Real kernels' routers agree with the model: see `peer-transport.md`. They also showed a fault that the simulator had not: a viewer that had fallen back on the origin asked only one
of a shelf's two shards, and stayed on the origin for good after its box's router rebound.

## Details, as of 0.7.0

`status` fails if, over three minutes, under a quarter of connections succeed, boxes meet next to none of 100 asks, or 20 asks find none lending. After uploads were off, the first box gets 30 s to come back, and the rest three minutes.
