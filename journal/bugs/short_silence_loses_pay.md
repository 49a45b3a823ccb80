# A viewer that was silent for 2 to 3 s left its box unpaid

**Found by** a model tester of the core under faults.

**How it showed.** A viewer paused for 2.6 s eight times in mid-transfer. The box was credited 27% less than the viewer had verified, and no metric showed it.

**Cause.** The transport forgot a transfer, keys and all, as it ended it for 2 s of silence. The proof that came just after could not be read, although the core allows 5 s for it.

**Fix.** A transfer that ended without a proof keeps its keys for those 5 s, and is the last to make way when 256 are kept. Its slot is freed as before. The holder repeats its proof for 7 s and not 3.

**Test.** `PeerPathTest.aHolderWhoseLineDropsOutLosesItsSlotButStillPaysForWhatItGot`.
