# Several routers, a carrier's NAT, and changing addresses

## The problem

A punch begins with a datagram that opens the home's router and dies before it reaches the other's. It had two hops to live. Behind a mesh router and a bare Linux modem it died
in the modem, the peer was heard first, and the port was given away: one viewer of six connected.

| Option | Against it |
|---|---|
| A larger fixed number of hops | It reaches a near peer's bare router first, which is the same fault the other way round |
| Rising numbers, 15 ms apart | Each step delays every connection, and homes of different depths still race |
| The distance to a server | That is a dozen hops, and says nothing of where the NAT is |
| Trace outwards while the routers have private addresses | Providers use private addresses beyond the NAT too |
| **Trace towards the home's own public address** | Linux only. A silent inner router next to a silent outer one is missed. |

Only the last was built. The router that has the public address ends the trace, so the count is exact and no probe leaves the home's side. Each probe has its own socket, whose pending
error is the ICMP answer; that avoids parsing the error queue. A router that rejects everything gives the same error as an expired datagram, so one probe without a limit goes first.

## Neighbours

RFC 6888 has a carrier's NAT turn datagrams round, but not all do. Introducing all neighbours and learning from failure would cost each a timeout for every box nearby.
So a home sends eight bytes to its own public address, and says whether they came back from that address. Joins and asks cannot grow within version 3, and the ask's flags are all taken, so the bit
is in the unused half of the private IPv4 address. For a neighbour the opening datagram has one hop less, since the next would be the neighbour's router.

Without hairpinning, neighbours would need each other's addresses inside the carrier's network. A home can learn its router's only by UPnP or NAT-PMP, and many carriers keep subscribers apart anyway. That was not built.

## Addresses

The shard takes a box's addresses only from a join, and the box joined again only for a new kind of router or port. With a new IPv6 privacy address it was out of reach until it restarted.
It now compares all that it has told the shard about its place, and a home on another network learns its router again. A real box is woken every 5 s to look. The core sets no timer for it, which
would have cost the simulator a wake for every box.

## A second race

With the count alone, five viewers of six connected. The sixth had just started, and such a viewer takes about 10 ms of the punch's 15 to load the code of its first pool, which came before its opening datagram.
That now leaves first, 2 to 3 ms after the answer, and six of six connected. That was luck: five later runs gave five of six four times, once on an idle machine, and one of six once.
126564e9 had the box wait 60 ms before its first punch, which only a box behind a symmetric router needs at all, and two runs on a busy machine gave six of six.
It was taken back, since `ChangingTitlesTest` then failed: on seed 1138 the top rung returned late, for 5 of 32 requests. That was not traced.

Captures showed that either side can be late: a box took 11 ms over its first notice, and a new viewer has a full collection of 50 to 70 ms within a second of its first ask.
A stall of 60 ms put into the viewers lost three of three; put into the box, one of three.

| Option | Verdict |
|---|---|
| Ask again once the home has found its new port | My first guess, and not built. The greeting from that port reaches the other bare router first, and costs that home its port in turn. |
| The box never punches before it is greeted | Half a round trip more for every start, and the greeting still races. Not built. |
| Every box waits 60 ms (126564e9) | The same cost, and it covers only one side |
| The shard tells each home that the other needs time | Needs a flag in asks, joins, notices and answers. Not built. |
| **A home whose router may be bare waits 120 ms, as box and as viewer** | Only two bare routers cannot be mended, and then both wait. With any other peer, that peer speaks first. |

A home cannot see that its router is bare, so it goes by being behind several, or by having lost its port before. Such a viewer loses nothing with an ordinary box, such a box
costs an ordinary viewer half a round trip, and a pair of them start 105 ms later. Both stalls now give three of three, and three runs without one gave six of six on a busy machine.
Two homes that each have one bare router still race as before, until each has lost its port once. So does a stall of over 120 ms.

The trials `nested`, `hairpin`, `carrier-nat` and `same-router` got every segment from peers. `lost-notice` gave 72% and 100% on an overloaded machine, and 0.4.0 gave 72% beside the second.

## Details, as of 0.6.0

On the notice and the answer, both homes send. Each first sends a datagram that opens its own routers and dies on the way, since a bare Linux
router that hears from the other first gives the port away. A home counts those routers, up to 16, by their ICMP answers to short-lived datagrams for its own public address;
without answers it assumes one. It then leaves the other 15 ms to do the same. A home whose router may be bare, since it is behind several or has lost its port before, leaves 120 ms unless it hears from the other sooner.
After an unanswered punch, a home asks an origin or another region which port it now has.
Until it has echoed the token, the holder gets only three punches, and answers to its greetings.
