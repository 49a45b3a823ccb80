# Of two rungs that came late together, the second bypassed relays

**Found by** a model tester of the core, trying the fix of [late_rung_bypasses_relays](late_rung_bypasses_relays.md).

**How it showed.** With the middle and top rungs 3 s after the lowest, the origin sent 56 of 72 segments. A rung that is exactly one segment behind did the same.

**Cause.** A shard leaves out a rung that comes within 50 ms of another, since a root's first retry finds it. But a word ended only the named rung's rest, so the other had no such retry.

**Fix.** A word ends the rest of every download up to its number. Announcing every rung would not do: a shard tells many roots in turns, and a newer word replaces the one in hand.

**Cost.** A root asks a few more times for a rung that has died.

**Test.** `RelaysTest.relaysCarryARungThatComesJustAfterTheNextNumbersLowest`, seen to fail first.
