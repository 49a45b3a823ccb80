# A box went unpaid when a player went back

**Found by** a model tester of payouts, in virtual time. It takes a shard of 64 boxes.

**How it showed.** A player resumed at a run's 15th segment, and went back two. Its one box sent 10 MB and was credited 4.

**Cause.** A grant is good for its whole run, but was appraised only from the segment that the ask named. The box drops any proof beyond that, and one of 0.4.0 would have it counted as padding.

| Fix | Result |
|---|---|
| Appraise the whole run | All was paid, but cheats who treble their receipts gained 1.4% in a 40 s trial, against a mark of 1%. |
| Have the viewer ask for new grants when it goes back | 22 of 34 MB were paid, since a thin pool has used up its asks, and the old grant stayed in use. It spends asks that playback may need. |
| **Allow four segments more** | A pool of four boxes covers the run between them, and the trials keep their mark. **Chosen.** |

**What is left.** One box that sends more than that loses the excess.

**Test.** `HonestPayTest`.
