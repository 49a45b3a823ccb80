# Upgrades to 0.4.0

A model tester upgraded a running cluster of each earlier release to 3f83e226, by the changelog's steps and under viewers. Each had 3 control replicas, 2 ledger groups, 2 origins, 2 schedulers, 4 boxes and 2 viewers.
Each ran once, at loads of 120 to 460 on 32 cores. It found no bug.

| | 32fec20 | 7b5679c | 3c44df0 |
|---|--:|--:|--:|
| Requests, none wrong or refused | 2,658 | 2,482 | 1,726 |
| Connections that failed, all during a home's own restart | 19 | 19 | 14 |
| Unsettled receipts, each credited once | 76 | 121 | 94 |
| Keys rotated beforehand | All five kinds | None | Master, enrolment |
| A ledger that the old release had restored | Not reconciled until after | A period closed first | A period closed first |

Titles, content keys, live and ended channels, ids, the cap, a revocation and closed periods survived. With the origins stopped, peers served 48 segments of 48. The old backups of control and the ledger restored.
Seven more orders of restore, replay, upgrade and reconcile on 32fec20 each paid exactly the new receipts.

The script reported three failures, which the tester put down to its own expectations, and did not run again: 7b5679c's restore drops later credit from balances, 3c44df0 keeps only two closed periods,
and a restored ledger of 7b5679c that is upgraded unclosed asks for `--accept-replays`. Each is documented.

In a fresh clone, `demo` and the README's "Try more" worked, and Chromium played from peers. The whole archive and the box's, unpacked elsewhere and run without privileges, served 125 files of 125 from peers.

**Not run:** systemd, Prometheus, the library, live DASH, standbys, fallbacks, several regions or hosts, faults during an upgrade, a ledger that was never restored, and adding 0.2.0's second origin.
Nor was any of it repeated after the later fixes, which add two fields to a box's `numbering` file.
