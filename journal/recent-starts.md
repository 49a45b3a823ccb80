# Keeping a box's recent starts, and a model with restores

**Problem.** The ledger kept [three ordinary starts and two blind ones](several-starts.md). A fourth clone, or a third blind start, expired honest receipts. `ClonesTest` did not
see that, since it made only three clones, and restored nothing.

## The model

`CloneStory` runs the real outboxes, fronts and accounts for 150 steps, with 15% of datagrams and commits faulty. It forks a running disk up to eight ways, rolls disks back and
restarts them, and backs up, closes, restores and reconciles the ledger. The periods must pay just what a ledger with a perfect memory would. A proved lease may be unclaimed
only if a disk that held it, or a history that had it, was destroyed.

| Code | Seeds | Failed |
|---|---|--:|
| Before the fixes (1489b13f) | 0 to 99 | 87 |
| With recent starts kept | 0 to 99 | 19 |
| And [spare proofs for totals](bugs/adopted_close_takes_whole_total.md) | 0 to 2,999, of which the first 1,000 guided the fixes | 0 |
| The same, once, outside CI | 100,000 to 100,999 | 0 |

CI runs 100 other seeds. Every failure that was looked at paid too little, and none too much.

The model was corrected twice, and the table is of its last form. It first took the union of two histories, which demands a total's remainder after a second fault has destroyed the single
proofs. It then demanded pay for leases that a restore had destroyed and an old disk brought back, 27 grants late. The ledger cannot tell those from replays, so the model lets them go either way.

## Options

| Option | Against |
|---|---|
| Keep 16 starts of every box | 10 GB more for 14M boxes, nearly all for starts that are over |
| Keep those of the last two periods | A month of daily restarts is 30 a box, and some operators never close |
| A box says that a start is over | A crashed box cannot, and nor can an earlier release |
| **Keep those heard within the group's last 2^28 receipts, up to 64** | See below |

Log entries have no time, but all replicas count receipts alike. That clock runs fast just where memory is short. A start's stamp took 16 spare bits, so it still costs 48 bytes.
A blind start that leaves its record is listed as ended, as before, and its memory joins the same kind of list. Dropping a memory can therefore only expire a lease.

**Cost.** A box that restarts often within that window takes up to 3 KB of each kind, and afterwards keeps up to eight ordinary starts, not two. Every box with four blind starts takes 104 bytes
more. These are sums, and were not measured. The highest start's receipts take the same path as before.

**Left.** A start that is silent through 268M receipts while others come, or behind 64 later ones, is forgotten. Some such limit must remain: a restart looks just like a clone whose
twin is silent, so without one the ledger would keep every start of every box for ever.
