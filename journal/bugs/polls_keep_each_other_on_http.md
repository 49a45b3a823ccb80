# Polls that had fallen back to HTTP kept each other there

**Found by** a model reader of the code, and suspected by a model tester of the limits. It has not been shown on real processes.

**How it showed.** In a model with the real `Outlet`, a share of 50 kB/s, and homes that follow `Courier`'s rules a hundred times faster than real ones. A poll costs 200 bytes by datagram, so at best 200 a second fit. The share was cut to a tenth for 3 s. These are the polls answered a second, 30 s later, by either carrier:

| Offered, of what fits by datagram | 0.3 | 0.6 | 2 | 4 |
|---|--:|--:|--:|--:|
| Before | 60 | **44** of 120 | 44 | 44 |
| Datagrams have a lane of their own | 60 | 62 | 45 | 45 |
| **That, and a trial is padded only if there is room** | 60 | 120 | 165 | 165 |

**Cause.** `Outlet.payNow` answered no datagram while one reply by HTTP waited. A home that gets no answer asks by HTTP, and stays there until it passes a trial, so those calls kept the queue standing.
The wrong guess was that this was all. A trial's answer is padded to six times a poll's, so returning homes used up the datagrams' part, and drove others out.

**Fix.** Datagrams take their turn by weight, like the lanes, and waiting replies leave a little in the bucket for them. While replies wait, a trial gets a plain answer, which passes it. Both changes are the scheduler's, so they serve homes of 0.7.0 too.

**Cost.** A home whose way drops large packets may pass a trial while the share is short. One more of its look-ups then waits 300 ms. A poll that meets silence still goes by HTTP once, since a home cannot tell a full share from a firewall, and a "not now" would cost most of what an answer does.

**Tests.** `OutletTest`, and `InquiryDeskTest.whileTheShareIsShortATrialPassesOnAPlainAnswer`.
