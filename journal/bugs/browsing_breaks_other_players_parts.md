# One player's browsing gave another's listed parts 404

**Found by** a model tester of the gateway and parts.

**How it showed.** Nine films opened in the home pushed out a channel that was being played.

**Cause.** The rung of an automatic stream's segment was kept with the edition's index, and dropped with it.

**Fix.** `GivenRungs` outlasts indexes, and a channel that is being played in parts is dropped last. See [the design](../answering-listed-urls.md).

**Cost.** At most 4,096 small entries.

**Test.** `LowLatencyHlsTest.norDoesItLoseItsRungWhenOtherTitlesPushOutTheChannel`.
