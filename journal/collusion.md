# Pay that survives collusion

**Problem.** A holder's signature is the only evidence that bytes moved, and a run's grant is worth 44 leases: 92 MB for a reel of 32. With 5% of homes colluding, their boxes gained 3 to 250% of all honest payouts.
The aim was under 1%, with under 0.1% of honest homes held.

## What tells a cheat

Every grant and receipt of twelve honest scenarios was listed first.

| Option | Result |
|---|---|
| Few partners, or a holder above a household's rate, alone | A wide ring has neither, and a relay or a pilot has few partners. Both flags are kept, but the first holds only if the partner favours the box too, after draws among many boxes. |
| A box's bytes above a fair share of its pool | My first plan. With half a reel as the allowance, the worst honest boxes had 21 to 46% of their bytes above it, and the median padder 26%. |
| Bound a pool's sum in the mints | In thin caches one honest grant in a hundred carries its whole run, and that box would go unpaid. |
| Limit a home's asks | One that knows an accomplice's shelves needs one ask a minute, as an honest viewer does. Not built. |
| Reject what exceeds the reel | Cheats would sign for the reel at no risk, and boxes of 0.4.0 would lose receipts. Not built. |
| **Hold all the pay of a box with receipts above their reel** | Honest viewers took at most 1.00 of a run, 1.09 of 100 s of a stripe, and relays 1.20. **Chosen.** |

The shard writes the bound into the mint, in ten bits taken from the MAC, which keeps 39. No message changes, and boxes of 0.4.0 carry it unaware. The ledger alone could not know a live rung's size.

Two wrong guesses. A rule on boxes lets any viewer frame an honest one by signing for too much, so a box now drops such a proof; one of 0.4.0 can still be framed.
And a pilot's viewer that loops a clip does exceed its reel, so shards with under 64 boxes are not judged.
A third: players go back. The bound counted only the rest of a run, so boxes dropped honest proofs. It now has four segments more, and a viewer that has gone back asks for a new grant before it would pass it (`HonestPayTest`). The results below are from before that.

## Results

Gain of the colluding boxes, in percent of all payouts: without holds, then with. A loss means that they also forfeit honest pay. The rule was chosen on the first scenario; the others ran afterwards, on seed 7. One run each.

| Strategy, with `share = 0.05` | `homes-evening` | `homes-smoke` | `caches-2x` |
|---|--:|--:|--:|
| Pairs: `ring = 2`, `asks_per_s = 1`, `grant_share = 1` | 11.3, -1.3 | 3.0, -0.4 | 141, -1.6 |
| The same with `ring = 8` | 28.3, -2.0 | 11.4, -2.2 | 254, -2.2 |
| One wide ring: `grant_share = 1`, `most_mbps = 24` | 7.9, -3.3 | 4.6, -2.4 | 2.7, -2.1 |
| Padding: `diverts`, `padding = 2` | 3.0, -1.3 | 1.5, -1.8 | 0.9, -1.1 |
| Boxes: `signers = "boxes"`, `asks_per_s = 0.2`, `grant_share = 1`, `uplink_times = 10` | 35.9, -2.8 | 30.2, -2.1 | 83.8, -1.9 |
| **Knowing the rule:** `diverts` alone | 1.4, **1.4** | 0.7, 0.7 | 0.4, 0.4 |
| **Knowing the rule:** `asks_per_s = 1`, `grant_share = 0.06`, `most_mbps = 24` | 7.3, **7.3** | 4.7, **4.7** | 16.2, **9.5** |

In `homes-match` the first five lost 1.3 to 3.5. Pairs that kept within their reels for 15 minutes were held for few partners: 10.2, then -2.0.
No honest box was held in any run, nor without cheats in a cold fleet, a premiere, many channels, low latency, ISPs of 1% and 4%, or pilots of 10 and 20 boxes.

**What is left.** A wide ring that signs for ordinary amounts looks like viewing, and only the ceiling bounds it. Over a month its boxes would show an odd mix of customers, but every simulated household watches alike,
so a rule for that could not be checked against honest homes. Real titles also leave more room than simulated ones: the bound uses a title's largest segment, and twice a live rung's listed size.

## Cost

A home has four words for each of three periods: excessive bytes, bytes fetched, and three partners by majority vote. Every group has a record for each home that fetched from its boxes. 14M accounts take 4.1 GB of heap, where they took 3.0.

| At 14M accounts, on a busy machine | The applying thread, for each receipt |
|---|--:|
| Without holders | 130 to 175 ns |
| Every receipt counts for its holder | 400 ns |
| **One receipt counts for each 32 MB** | 220 to 300 ns |

Before sampling, `bench ledger` at 100,000 a second and 1M boxes gave 81,600, 88,800 and 86,200 receipts a CPU-second, against 92,700, 93,700 and 88,200.

## The operator's entries

They are files beside the period's own, and not entries of the log. The ledger forgets a period after two more and can be restored to before an entry, while `payouts/` outlasts both.
The price is that an export from another folder lacks them. It says so only until that folder has the period's file, from a copy or from any later `close`.
