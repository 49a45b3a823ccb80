# Switches that are off by default

Each has a comment beside its `@Option` that says what it gains, why it is off, when to turn it on, and which entry tells more.
No mechanism of the cores is off by default: `Tuning`'s two switches, hedging and prediction, are on, and only `sim --tune` turns them off.

Options that choose what a command does, and trade nothing, have no such comment: `--undo`, `--retire`, `--live`, `--all`, `--nothing-paid`,
the choice of key to replace, the choice of archive, and the benchmarks' and tools' choices of trial.

These had no entry of their own. No gain was measured for any of them, and the reasons are from the code and the manual.

| Switch | Why it is off |
|---|---|
| `box --metrics` | It opens a port with no password in somebody's home. |
| `box --hours` | A resting box serves nobody and earns nothing. |
| `publish --allow-host` | A playlist is somebody else's text, and must not send the publisher to any address that it likes. |
| `ledger export --split` | It changes the columns of a file that payrolls read. |
| `sim --counters` | It logs every counter for every 10 simulated seconds. |
