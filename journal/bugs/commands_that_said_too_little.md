# Commands that said too little of what they had done

**Found by** a model that tried 0.7.0 as a new operator, and a model tester of the operator's tools.

**How it showed.** Ctrl-C during `set` printed nothing, though the change was in force. `suspend --undo` with a wrong id claimed success. A refused `tokens` left a wrong key behind. `tokens` did not say that a device had changed account. `tokens --replace-key` with the old key in place voided nothing, and exited with 0. After a restore, `suspend` took ids of regions that do not exist.

**Cause.** Each message followed from the command line, and not from the state.

**Fix.** Any command that has sent a change says so at a signal. Both undoings name the boxes that were not suspended or revoked. `tokens` refuses before it makes a key, names each earlier id of a device, and refuses to replace a key with itself. `suspend` checks the region.

**Cost.** A repeat of `tokens --replace-key` must leave the option out, as its refusal says.

**Test.** `SubscriberCommandsTest`, and `InForceTest.aCommandThatASignalEndsSaysThatItsChangeMayBeStored`.
