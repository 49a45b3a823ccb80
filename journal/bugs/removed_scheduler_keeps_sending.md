# A scheduler that was removed while cut off kept a share that others had been given (K87)

**Found by** reading; the manual had it as a limit.

**Cause.** `apply` freed its share at once, since it might never confirm.

**Fix.** The share stays held, out of the origins' part, until that scheduler confirms a directory without itself, or `apply --stopped`. `apply` waits for one that answers, and it and `status` name any other.
Nothing is held until an origin has claimed a seat, so that a log of 0.5.0 replays as it ran.

**Not chosen.** A lease would cut every cut-off site's look-ups to 4 KB/s. Refusing without `--stopped` would break scripts that move a scheduler.

**Cost.** A scheduler that is dead when it is removed or moved leaves 1 to 2% of the cap of that time unused until `apply --stopped`. That amount stays the same if the cap is lowered.

**Left.** One that has confirmed may send the least rate, 4 KB/s, until it is stopped.

**Tests.** `DirectoryShareTest.aSchedulerThatIsRemovedWhileCutOffStillCounts` was expected to fail; its origins now claim seats. `ReshapeTest.aRemovedSchedulersShareIsFreeOnItsOwnWordOrTheOperators` has the commands.
