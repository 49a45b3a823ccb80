# After an origin was retired, no standby could claim a running channel

**Found by** a model tester of the operator's tools.

**How it showed.** One of three origins was retired, and later the publisher died. A standby on another encoder leapt, and dropped the event's past. With control down, it never took over.

**Cause.** The circle only grows, so each claim waited for the retired origin.

**Fix.** A publisher says in its uploads which origins it knows to be retired, and keepers note that with each index. A claim leaves those out.
Control's word alone would not do: an origin may be retired because its site is cut off, and the old publisher may still write to it there.

**Test.** `RetiredKeeperTest`.

**Cost.** None. Under a publisher of 0.5.0, or one that died before it heard of the retirement, a takeover still needs a new edition.
