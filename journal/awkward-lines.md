# Awkward lines

The peer path had been tried only on lines with 200 ms of buffer, an MTU of 1,500 and one router. Real boxes in network namespaces
showed six faults. `tools/homes/run` now has a trial for each. Its figures are single runs on four cores of a virtual machine at load
averages of 20 to 90. Those in virtual time come from `Street`, with a CUBIC-like upload.

## Short buffers and CoDel

A box gave way only to a queue of over 10 ms, and ignored loss under 5%. Behind 5 or 10 ms of buffer the household's upload kept 4 to 6%, and behind
CoDel 23%. Backing off on every loss would give up lines that lose at random, so a loss at a queue lowers the queue that the box aims for (`Target`).

| In virtual time | The household keeps | Cost |
|---|---|---|
| As it was | 14 to 29% at a round trip of 30 ms | |
| A loss lowers the target; one at no queue raises it a little | 83 to 94% | At 0.1% random loss, five times the wake-ups |
| One loss at no queue restores it, and excuses the next 24 | Once 9%, behind 5 ms | |
| The same, by the round trip's peak queue, and not while held back | 78 to 94% | Passed on a quiet machine. On a starved one the household kept 4%. |
| **Three such losses; one at a queue cancels two; 96 excused** | About 90% behind 5 ms, and 81 to 96% behind CoDel | Up to twice the wake-ups at 0.1 to 1% loss |

The fourth was the wrong guess: that delay can be read to a millisecond. With late timers added, `Street` showed the same fault, 13%.
A box that has a small share also cuts up to four times as deep. Without that, CoDel left the household 75 to 87%, not 89 to 96%.

Jitter looks like a queue, so the target gets room for it, and that is a plain trade. At three times the jitter, a noisy host left the household 15%
behind 6 ms of buffer. At twice, a lone viewer 100 ms away on a lossy line with 5 ms of jitter got 25% of it, not 59%. The room now grows with the
square. With 2 ms of jitter, 6 ms of buffer and a round trip of 40 ms the household kept 11%, and with 1.5 ms of jitter 86%, until [losses came to shrink the room](bugs/jitter_hides_short_buffer.md).
A low target also means short bursts, so a box behind 5 ms takes up to twice the CPU.

## A route that gets longer

15 ms more was taken for a queue until the least delay aged out, for up to 240 s. A shorter memory would have let the box creep into the troughs of
the household's upload, as LEDBAT's latecomers do, and was not built. Instead the box pauses, sends a packet alone, and takes delay on which six of eight
such probes agree for distance (`Detour`). Steps of 8 to 150 ms are then mended in 3 to 15 s of virtual time.

An upload with a fixed window keeps a queue as steady as distance, and fell from 98% to 66%. Such a line is full as soon as the box speeds up, so that now
voids the detour: 96%. It first voided old detours too, and a second change of route cost ten seconds more.

## Packet size

Packets of 1,428 bytes vanished on narrower paths. Probing for the MTU would win back 0.9% of a line and an eighth of the packets, for state on every route
and parity of several widths. Every packet now fits 1,280 bytes.

## A bare Linux router

If a peer's datagram arrives before the home has sent to that peer, as after a lost notice, Linux gives the home's flow another port. Each new flow copies the
newest, while the shard's keeps the old port. So the box stayed healthy, and 0 of 60 segments came from it. Only the last option was built.

| Option | Against it |
|---|---|
| Never introduce a failed pair again | A notice that is merely late does the same harm |
| The viewer waits for the box's punch | Its short-lived datagram does not open a second NAT |
| A new local port | Breaks every connection that works |
| Fall silent until the router forgets | Up to two minutes |
| **After an unanswered punch, ask a server that the home has no flow to which port it sees, and name that to peers** | Two greetings. With one origin and one region, only every 35 s. |

## Neighbours behind one carrier NAT

One public address and two private ones were taken for one home: 12 connections failed in a minute. Private subnets cannot tell the two apart, since most are
192.168.1. The router's hardware address can, so homes send 16 bits of its hash. Where a host cannot read it, the subnet is still the guess. Neighbours connect only by
IPv6, since a carrier may not turn datagrams round. That costs each a few of its region's boxes, and a box in a container its own housemates.

## A copied punch

A viewer kept the source of the first sealed datagram, which anyone who sees it can send again. Accepting only named addresses would lose symmetric routers.
Now an unnamed address is tried beside the named ones, only an answer settles the way, and silence unsettles it (`Way`).

## Details, as of 0.7.0

A home binds all its addresses, IPv4 and IPv6, and reaches servers by IPv4 if both ends have it. While no shard answers, it also greets one by IPv6 and, after 3 s, from a
second port. It takes a way that is answered while its own is not, even if `--listen` names a port, and goes back within four minutes of the first working again.
An origin's other address is tried once its first has been silent for 250 ms.
