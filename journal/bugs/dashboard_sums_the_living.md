# The dashboard's figures were sums over whoever answered

**Found by** a model tester of the screens, in Chromium. Each was repeated on the demo before its fix.

| How it showed | Cause | Fix |
|---|---|---|
| A cap of 1,000 Mbps read 992 with a scheduler dead, and one of 0.01 read 0 | The cap was the sum of the shares of those that answered | Servers give the cap as set, and the newest directory's is shown. An origin's return no longer passes for a raise. |
| With the only viewer dead: "Viewers are being served", and peers' share rose to 100% | A silent home left the sample at once, and schedulers' later figures took its place | What it played leaves the rates with time. The header warns for up to a minute, if over 5% of the homes that were playing are silent. |
| "Being served, from central. No origin answers" | The home was playing what it had read ahead, and a dead origin counted as unfelt | It is now among the alarms that replace the line on serving |
| A segment was missing from the totals for good, after a scheduler was killed | It had taken the report after the dashboard's last look | Below |

**The lost report.** A home cannot repeat a report, since nobody knows whether it was read, and schedulers remember no homes. So a scheduler answers a report with its own totals, sealed.
The home shows them with its next report, wherever that goes, and that scheduler's metrics give them as `scheduler_played_bytes_heard`. The dashboard takes the most that is known of each start.
Asking the sampled homes for their totals would have been right only where the sample is the whole fleet.

**Cost.** About 170 bytes in a report and in its answer, for up to 400 answers a second. Prometheus still misses what a scheduler counted after its last scrape, unless a query adds the new series.

**Tests.** Three each in `HistoryTest` and `DashboardPageTest`, seen to fail first; `PlayedDeskTest`.
