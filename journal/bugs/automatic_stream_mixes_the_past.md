# An automatic stream gave wrong bytes for a live window's older segments

Both were found by reading, during [the work that was never released](../unreleased-work.md), and both then showed in `AutoStreamTest`.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A segment that had just left its playlist came with another's initialisation. | It took the oldest map that was still listed. | If a map may have left with it, the playlist that was served before tells, or else it gets 404. | `aSegmentThatHasLeftWithItsInitializationGetsNoOther` |
| Another moment of the programme was played. | Rungs were compared by the encoder's numbers, and mixed by their own sequence. Rungs with no number in common were never found unfit, and a later run that fitted cleared them all. | `LiveMixing` compares them by sequence. | `rungsThatWereOutOfStepAreNotMixedThoughTheirNextRunFits` |

As first ported, any MPD's initialisation passed for a map that had left, as a model tester read. `anMpdsInitializationIsNotTakenForOneThatHasLeft` shows that.

That work had a standby keep its predecessor's verdict. Here the gateway mixes no segment that an earlier publisher placed, on any rung, so none is needed. That has no test of its own.
