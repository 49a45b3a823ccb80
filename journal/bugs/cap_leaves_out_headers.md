# The cap left out TCP/IP headers and retransmissions

**Found by** the manual, which gave it as an assumption.

**How it showed.** One origin under a cap of 20 Mbps, at an MTU of 1,500 with 3% of its packets dropped, and 24 homes that asked for more. A firewall's counter of whole IP packets
read 20.8 Mbps in the worst second, and 19.9 over 30 s. After the fix it read 19.5 and at most that. Each is one run, on a busy machine.

**Cause.** The limiter saw only what was written to sockets, and held back 2.5%.

**Fix.** After each piece, and once more a second later, the origin reads the connection's `TCP_INFO`, and charges new packets' headers and retransmitted bytes to the limiter as a debt.
The rate that it plans with falls by the share that those have lately taken. Packets without data are left out, since a stranger can provoke them and would use up the cap.

The first version failed `OriginOverloadTest.aQueueThatTheCapExplainsTurnsNobodyAway`: the time spent on the debt passed for the machine's lateness. It also showed that
under a small cap, pieces of 125 bytes paid 42% in headers. A small burst is now cut into fewer pieces.

**Cost.** About 4% less content under a full cap, more with loss, and `origin_egress_bytes_total` rises by as much. One more system call for each piece, not timed. The simulator does not charge headers.

**What cannot be fixed.** The kernel retransmits without asking, so that is paid afterwards. What it resends over a second after an answer's end is charged only if the connection is used again.

**Tests.** `PacerTest.theHeadersOfEveryPacketAreChargedToTheCap` and `whatTheKernelAddsIsPaidFor...`, written with the fix.
