# A trial of the upgrade from 0.6.0, of parts, tokens and viewing figures

Real processes of "Expect thin channels to keep the top rung under a small cap", on eight cores at loads of 90 to 190. One run of each.

| Run | Result |
|---|---|
| The changelog's five steps, with a live event, a film and 56 receipts unsent | None of 1,756 requests was refused once the upgrade had begun, but at a home's own restart. The recording had all 186 segments. Each release's boxes served the other's homes. Credit was 98.5 to 99.1% of uploaded bytes, which include heads. |
| The same, with a cap of 8 Mbps that one more home filled | 7.3 Mbps at most in 5 s, with IP headers. The other homes were refused none of 2,006. |
| Stamped parts, as files, ranges, a folder and DASH: restarts, takeovers by a twin, a paused publisher, restarted origins, a next programme | In 12,142 answers no byte that a source had not made, and no HLS name with two contents. A home of 0.6.0 played on. The run with three channels was short of CPU and refused much; the one with two refused nothing. |
| A source whose whole segment differs from its parts | **A DASH segment's name gave two contents, 4 times of 4.** In HLS the part and the segment differ, under their own names. |
| Tokens, through a change of account and a first token, both with receipts unsent, and a rotation | Each of five ids was paid 98.7% of what it uploaded for viewers, to its own account. After a wiped box and restores the ids were right, but **that second payout was not reached**. |
| Pauses, seeks, zapping, a low-latency channel and its end, a cap of 0.5 Mbps, one slow line; 12 homes | No alarm |
| A home, an ISP and a title, drawn at random | `explain --homes` put the home first, and `status` named the title. The ISP's lines had 70% of the bit rate, and showed nothing within 45 s; whether their buffers had run dry was not recorded. |

**The two contents.** The gateway ends a growing segment with its last part, and the publisher stores the whole that it reads afterwards. Storing the parts instead would keep a part that the source had corrected.
Ending the answer only with the next index would delay the player's next request. Neither was built.

**A lead.** `explain --homes` listed a home by a word that was 141 s old, though it was playing. It may have changed schedulers.

**Changed tests.** `ControlHistory`'s new commands had changed the histories of seeds 207 and 467, which were pinned for a bug; they draw the old ones again.
`MonitoringTest` checked the viewing gauges only against their enum, and now scrapes five of the seven. `DashboardPageTest` is as strict as it was.
