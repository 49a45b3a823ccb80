# The peer transport

All figures are from a shared 32-core Xeon virtual machine, at load averages of 15 to 100.

## UDP of our own, or QUIC

Version 0.2.0 used TCP, and behind the kernel's NAT its peers carried nothing. A punched path must be UDP on the home's one
socket. Both candidates were run on the same lines in network namespaces, under a box's JVM flags, sending 2 MB from memory
two at a time: 20 Mbps, a 200 ms buffer, one run of 30 s each. QUIC kept one connection and had segmentation offload.
Commit 7710b49 has the comparison.

| | Ours | Netty's QUIC, BBR | Netty's QUIC, CUBIC |
|---|---|---|---|
| Goodput at a 20 ms round trip | 93.6% | 93.3% | 92.5% |
| At 100 ms and 1% loss | 90.8% | 91.6% | 89.3% |
| The household's round trip rises, p95 | 15 ms | 37 ms | 201 ms |
| Its own upload keeps, with BBR and CUBIC | 93%, 94% | 53%, 71% | 44%, 5% |
| Cores; peak resident | 0.051; 66 MB | 0.161; 82 MB | 0.176; 84 MB |

QUIC moves the bytes as well, and would have been far less code. It has no controller that gives way, nor one shared among
connections, and it takes more than a box's tenth of a core. So we keep our own.

## The controller

It is a rate and not a window, since it has to outlast leases and span round trips of different lengths. It reads the
one-way delay, so that a viewer's full uplink is not taken for the box's, and bounds that by the round trip, which cancels
clock drift. These faults showed in virtual time (`CongestionTest`):

| Seen | Because | Now |
|---|---|---|
| With a new viewer each second, the queue's p95 was 43 ms | Each took the standing queue for distance. A pause after its first sample came too late. | A pause before its first packet: 19 ms |
| A 1 Mbps line stayed at 12% | The first burst's losses were remembered as a policer's | Loss at a long queue is not counted: 72% |
| Behind a 4 ms buffer, 28% | Bursts had been lengthened to 6 ms to save wake-ups | They shrink under heavy loss |

Two weaknesses remain. If the household is already uploading and a new viewer comes every 2 s, it keeps only 80%, since
none of them ever sees an empty line. And viewers who all start together on a box's first upload, with a limit twenty times its
line, left a median queue of 40 to 150 ms over the first 20 s.

## Round trips

One stream at 100 ms and 1% loss first got 69% of the line, against a mark of 75%. The controller was not at fault: each 2 MB
cost two round trips of silence, and most of a third when a packet was lost near its end. Sending the data with the lease gave 75.8%.
For that, a holder names its next salt ahead. Parity over the last packets then cut a 500 KB lease from 370 to 333 ms in virtual time, and
gave 78% and 79% in two runs of real boxes.

## A box's CPU and memory

The marks are a tenth of a core and 128 MB, while filling 20 Mbps and playing. The first run took 0.134 cores.

| Tried | Result |
|---|---|
| Reading uploads into arrays that are used again | Kept. Fresh ones lived too long to die young, and cost a full collection of 20 ms each second. |
| Bursts of 6 ms, which may leave early on an acknowledgement | Kept. About a sixth fewer wake-ups. |
| No profiles in compiled code | Kept. 5 MB less, side by side. |
| A larger young generation; lower compile thresholds; one malloc arena with no code flushing | Nothing |
| An archive of the box's own classes | 95 MB outside the heap instead of 97. Not kept. |

Playing live, a box now takes 0.10 to 0.12 cores and 124 MB, so the CPU mark is missed; no run had a quiet machine. On demand it
took 0.14 cores and 154 MB, which misses both:
it holds up to 12 MB ahead of its player, was copying shelves too, and the JVM is about 95 MB before any heap. The transport alone
is half of the CPU. About 0.015 is polling the directory twice a second, which only a tiny fleet is told to do.

## Answering from the right address

In the first trial with IPv6, no box ever copied a segment. Servers with both families bind all addresses, the kernel chose
the answer's source by route, and every router dropped it. Servers now name their source address with each datagram.

## Closing a connection to an origin

A lease is one transfer, so connections are not pooled, and a fleet process opened about 5,000 a second when peers too used
TCP. The holder also has to hand over its proof, perhaps while the source is still sending.

| Option | Verdict |
|---|---|
| Orderly close | One end keeps a TIME_WAIT entry for 60 s: 300,000 of them at that rate. Not built. |
| The holder writes the proof and resets | A reset discards unsent data, and nothing would retransmit a lost proof. Not built. |
| The proof in a datagram | Needs its own retries, and the slot stays taken meanwhile. Not built. |
| The proof as a second message; the *source* resets on reading it | Chosen. The reset is the acknowledgement. |

One thing went wrong. Netty accepts 16 connections in a turn of its loop. In a drill, a loop that was 50 ms late accepted
too few to catch up, and 99% of requests were refused for 45 s. The listener now takes its whole backlog.

## Manifests

A manifest for a whole title would have to be fetched before the first segment, from somewhere, and a live title has
none. A signed manifest on each segment costs 624 bytes, 0.03% of 2 MB, and one signature check. That takes 80 µs with
BouncyCastle and 694 µs with the JDK. A second source's manifest is compared with the first, not verified again.

Each transfer collects its current chunk in a buffer of its own. Writing straight into the segment would save a copy,
but a liar racing over the same range could then overwrite a chunk after it had verified.

## Datagrams

Netty's epoll channel allocates for every datagram. Here Netty only reports readiness, and `recvmmsg` and `sendmmsg` are
called through the foreign function API on fixed buffers. With full batches of 100-byte datagrams, an echo makes about
420,000 a CPU-second and allocates nothing.

## Unsent bytes at the origin

The cap has to hold when a partition heals and every socket flushes. A small `SO_SNDBUF` or `TCP_NOTSENT_LOWAT` bounds each
socket, but not the sum over thousands, and a small send buffer also limits the window. So the pacer reads
`SIOCOUTQNSD` and bounds the sum itself. A shared bound lets a few stalled readers block everyone, so each connection
gets a small piece at a time, and the stalled are dropped when room runs short.

## Faults stay outside

The drill's fleet needs stalls, corruption, delay and silence. Hooks for these in the transport would be product code that
only tests run. Instead the fleet decorates the `Dialer`, the segment store and the datagrams themselves. The one concession is
`headDivisor`: with segments shrunk a thousand times, a full-size manifest would be a third of the traffic.

## Details, as of 0.6.0

A holder repeats its last step after 120 to 500 ms of silence, by how long sources have lately taken, and its proof, less and less often, for 32 s. One that is silent for 2 s loses its slot, and has 30 s more to prove what it got.
A box that cuts an upload off sends the rest of its chunk with that last word, if it is at most 13 ms of the line.
