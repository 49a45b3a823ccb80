# With one origin's disk hung, an encoder's pause led to endless 25 s standstills

**Found by** a model tester of live channels.

**How it showed.** After its encoder had been silent for 6 s, a channel stood still for 32, 26 and 25 s in a row, until the fault was lifted.

**Cause.** After a silence, `LiveStream.flush` asks the origins whether it has been overtaken, and that waited 25 s for the hung one.
It then dated what it sent from before the wait, so the next flush saw another silence. A disk that was only slow could keep that going too.

**Fix.** The question passes over a stuck origin: see [`hung_disk_stops_takeover`](hung_disk_stops_takeover.md). And `flush` adds the wait to the time of what it sends.
No try failed.

**Cost.** A takeover during the wait is no longer noticed by a second question. It is left to `Fence`, as it already was for the first upload after the wait.

**Test.** `SlowAnswerTest.theWaitForTheAnswerIsNotTakenForAnotherSilence`, seen to fail first with four questions for one, and those of the other entry.
In one run of the tester's script, the channel whose encoder restarted gave 17 segments in 70 s, and the one beside it 18.
