# `--retire --stolen` left the stolen key good, after a restore had lost the next epoch

**Found by** a model tester of keys, by reading. It was shown in a test, and not on real processes.

**How it showed.** Epoch 2 replaced the stolen epoch 1, and control was restored to 1 while the only server that knew of 2 was away. `--retire --stolen` passed. The server came back, and both 1 and 2 were accepted for good.

**Cause.** [The first fix](late_server_brings_stolen_key.md) dropped the epochs before control's own. Had nothing been lost, the command would have dropped all but the latest.

**Fix.** Control takes only the latest epoch from a server that missed the retirement. It does so before it writes the entry, since 0.5.0's logs have entries of that kind and must replay as they ran.

**Cost.** Homes that are still in the older epoch are shut out when that server returns, as they would have been by the command. Until then control cannot know of the later epoch, and accepts its own.

**Test.** `RecallTest.aLateServerWithAForcedEpochBringsNoStolenKeyBack` expected epochs 1 and 2. It now expects 2 alone, and failed without the fix.
