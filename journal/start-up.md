# Start-up time, and tests side by side

**Problem.** `status` took 1.4 s, nearly all of it loading classes.

Medians of 7 runs of `status`, in seconds, on a 32-core machine under a changing load from other work. Compare only within a
row.

| Tried | Without | With | Cost |
|---|---|---|---|
| Dynamic class archive, trained against a running cluster | 1.41 | 0.93 | 22 MB; needs a cluster |
| Ahead-of-time cache, trained the same way | 1.41 | 0.89 | 39 MB, 5.7 s to make; `--version` went from 0.44 to 0.55 |
| Static archive, trained with no cluster running; load average near 60 | 1.36 | 0.83 | 34 MB, a few seconds of each build |
| The same, load average 20 | 1.00 | 0.85 | |

**Choice.** The static archive, since a build can make it alone. It lacks the TLS handshake's classes, and picocli's, whose
class files are too old to archive. So `Main` also describes only the named command to picocli, and slf4j-simple replaced
logback and its XML parser. A JVM given an archive for another object layout uses none at all, so the launcher leaves it out
for ZGC and compact headers.

**Tests.** One JVM for every eight cores, up to four, brings the run to about 6 minutes on 32 cores. Three things had to change:

- A port that is free while its server restarts can be taken by another JVM's test. Each has its own share of the range.
- A drill missed two deadlines, by 7 and 20 ms, while other work kept the machine 99% busy and its timers ran up to 483 ms
  late. Tests tagged `real-time` now run in a second pass, after those that fill every core. Their limits are unchanged.
- A test JVM hung at exit in `Process.onExit` on a child that had died minutes before: the JDK was polling another process
  that had since been given the same id. `Child` now asks only about live processes.

## Times at version 0.2.0

Seconds for the whole command, against nine servers on loopback, all on three cores of a Xeon virtual machine that was busy
with other work. Each cell has two sittings, or one: a command's median of three to five runs, or a single start of a process.
`baseline` is the git tag of the first version that ran end to end.

| Command | One title | `baseline` | 20,000 titles | `baseline` |
|---|---|---|---|---|
| `--version` | 0.31, 0.34 | 0.31, 0.32 | | |
| `init` | 0.80, 1.19 | 1.06, 1.18 | | |
| `titles` | 0.70, 0.97 | 1.09, 1.48 | 1.61, 1.85 | 2.08, 2.09 |
| `status` | 0.93, 1.60 | 1.23, 1.41 | 1.57, 1.80 | 1.97, 2.06 |
| `explain --title` | 1.52 | 1.29 | 1.60 | 3.30 |
| `announce` | 1.79 | 1.45 | 1.88 | 2.44 |
| `set` | 0.89, 1.09 | 1.31, 2.27 | 1.67, 1.90 | 2.22, 2.29 |
| `ledger export`, with few accounts | 0.75, 0.92 | 1.00, 1.24 | 0.66, 0.69 | 0.99, 1.01 |
| `publish`, one minute on four rungs | 4.1, 7.8 | 4.2, 5.8 | 3.7, 4.0 | 4.9, 5.7 |
| `box --slots 0`, enrolling | 1.6, 1.9 | 1.6, 2.2 | 2.4, 2.6 | 2.3, 2.3 |
| The same, restarted | 1.3, 1.6 | 1.2, 1.5 | 1.9, 1.9 | 2.0, 2.1 |
| `scheduler`, restarted, until healthy | 1.4, 2.0 | 1.3, 1.8 | 1.9, 2.3 | 2.1, 2.3 |
| `control`, the same | 1.7, 2.0 | 2.0, 4.0 | 2.6, 3.2 | 3.1, 3.3 |
| `ledger`, the same | 1.6, 1.6 | 1.6, 3.1 | | |
| `origin`, the same; a million segment files in the large case | 2.1, 2.1 | 1.6, 2.0 | 2.9, 3.0 | 6.2, 7.0 |
| All nine at once, new, until healthy | 15, 19 | 15, 16 | | |
| `demo`, new, until `demo.json` | 32, 36 | 28, 28 | | |

An origin does not list its segments before it serves. A box does: with a full 48 GB cache it [restarts](../docs/box.md#footprint) in
about 3 s. The demo's time includes the 12 s that a new box waits before it uploads.
