# An automatic stream gave wrong bytes for a live window's older segments

Both were found by reading, and both then showed in `AutoStreamTest`.

| Bug | Cause | Fix |
|---|---|---|
| A segment that had just left its playlist came with another's initialisation. | It took the oldest map that was still listed. | It gets 404 if a map may have left with it. |
| Another moment of the programme was played. | Rungs were compared by the encoder's numbers, and mixed by their own sequence. Rungs with no number in common were never found unfit, and a later run that fitted cleared them all. | They are compared by sequence. A standby keeps what the publisher before it found, which has no test of its own. |
