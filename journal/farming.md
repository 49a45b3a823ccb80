# Credit for bytes that never left the house

**Problem.** One household ran the stock program as a box with `--upload-mbps 1000 --slots 16` and as three viewers, behind a router that dropped traffic to other homes.
In 60 s it was credited 3,007 MB while 0.8 MB left the house: 20 times what an honest 20 Mbps box can earn.

## Grants inside one household

| Option | Result |
|---|---|
| Never pair such homes | The second television would fetch over the line what is on the first one's disk. Not built. |
| A new bit in the mint | The mint's low 15 bits are full, and 0.4.0's boxes would ignore the bit and make receipts that the ledger rejects. Not built. |
| **A worth of nothing** | Code 0 of `Worth` stands for 9 bytes. A box of 0.4.0 already makes no receipt for a proof above its lease's worth, and the ledger rejects one. No message changes. **Chosen.** |

One household is one IPv6 /64, or one public address with one router's tag. Three things that look like it are not: homes on the shard's loopback, which are a trial and share their machine's IPv6 address;
homes directly on 100.64/10, whose one router is the carrier's; and homes of unknown router with different prefixes. A /56 was rejected, since mobile carriers give neighbours adjacent /64s.

A wrong guess: that this was one line. Every simulated home lived in 2001:db8::/96, so no pair with IPv6 would have earned. They now have a /64 each.

## The ceiling

All of the above is the home's own word, so pay needs a bound that is not.

| Option | Result |
|---|---|
| Bound the worth that a shard grants | A run's grant is worth 44 leases of 2 MB, and an honest 20 Mbps box, which sends 250 MB in a grant's life, may have 64 open. The bound would be over 20 times too loose, or starve honest boxes. By arithmetic. |
| Have the box limit its own rate | The stock program only. It would also waste fast lines at the peak. |
| Reject receipts past a rate | The box has done the work by then, and receipts come up to three hours late after an outage. |
| A column that marks the excess | A payroll that reads `bytes` would go on paying it. |
| **Hold the excess at payout** | The credit is untouched, and promise 4 with it. `bytes` of a period's export is what is safe to pay, and `--held` lists the rest. **Chosen.** |

The ceiling is stored with the close, in the log, the snapshot and the payout's file, so an export is the same from any folder and after a restore. The ledger did not know when its first period began,
so `init` now writes the time in the join file. The default, 20 Mbps around the clock, is a box's default upload rate: no box that keeps to that is ever held.

**What is left.** A farmer with a changed program still earns what a 20 Mbps box would at full stretch, for each identity that it enrols. That needs tokens for each device, and a look at who a box's partners are.

## Details, as of 0.6.0

Of a period's ceiling: The length is measured twice: by the calendar of most of the first group's replicas, and by that of the host that runs `close`. A steady difference between them
does not matter. If the lengths differ by over a minute plus 200 ppm, `close` refuses: correct the calendar, or give `--length-s`. After a restore a period begins at the
last forgotten close, or at the `reconcile` if no file has that time.

A live segment counts as 32 MiB, or 16 if an earlier release listed its track. One whose size the catalogue lacks counts as 32.

A run's grant is worth
  twice its segments and 12 more, each at the size of the largest, and a channel's 64 leases.

## Details, as of 0.7.0

Neighbours who share only a carrier's address earn as usual, and so do homes on a scheduler's loopback. This rests on what homes say of their routers, and one that cannot name its router earns. `scheduler_leases_unpaid_total` counts the unpaid grants.
