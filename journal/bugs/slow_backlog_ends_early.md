# An event ended before its backlog had been read

**Found by** a model tester of clients and connectors. 0.5.0 has it too.

**How it showed.** A fetched ladder or MPD had a backlog at its end, as after a source's outage. If 32 MiB of a rung took over 14 s to read, the recording ended at 5 to 39 of 100 segments, and `publish` exited with 0.
No request had failed.

**Cause.** A rung reads a batch on its own thread, and shows nothing until it has all of it. The end waits 14 s for a segment that cannot be read, and took the silence for that.

**Fix.** Each segment that is read for the first time starts that wait again. Reading the same ones again, as when their initialisation segment is missing, does not.

**Wrong guess.** That this was all. The test still failed: with only one slow rung, its state from before the batch showed nothing untaken, and it passed for a rung that had died. A playlist that is being refreshed now counts as having untaken segments.

**Rejected.** Ending each batch after two seconds. It would mend every timer at once, but what a publisher sends would then depend on the speed of its host.

**Test.** `SlowBacklogTest`, whose first test was seen to fail. It has no MPD; the tester's script does.

**Cost.** A playlist whose request hangs can hold the end back for 14 s with a shorter `--end-after-s`. A single segment that takes over 14 s to read is still given up.
