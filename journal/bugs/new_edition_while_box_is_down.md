# A live MPD's timeline starts over, if a new edition begins while the box is down

**Open.**

**Found by** a model tester of the last fixes to live channels. It is older than they are.

**How it shows.** The encoder and its publisher restart while the box is down. `availabilityStartTime` then moves, and period 0 is used again. No browser was run.

**Cause.** `ShownMpd` drops a stored layout of another edition, and stores none for a first edition. Only HLS resumes from the earlier edition's index.

**Not tried yet.** Keep the edition, start and end that were shown, and join the new edition to those.

**Test.** `tools/known-issues/cases/new_edition_while_box_is_down.py`, which is expected to fail.
