# Under a publisher of 0.7.0, an upgraded home took the automatic representation out of a running period

**Found by** a model tester of the gateway's fixes.

**How it showed.** A lower rung's timestamps slipped by 0.1 s, and every later MPD lacked `1-auto`. A home of 0.7.0 kept it. Homes are upgraded before publishers, so every fleet passes through this mix.

**Cause.** A [note in the index](new_edition_drops_auto_representation.md) replaced the gateway's memory of what it had offered, and 0.7.0 writes no such note.

**Fix.** The gateway offers what the index says, and whatever it has offered before in this edition.

**Cost.** Two places know it, until 0.7.0's publishers are gone. Under one of those, a new edition or a box's restart still forgets, as in 0.7.0.

**Test.** `AutoMpdTest.aStreamStaysInItsPeriodThoughThePublisherKeepsNoNoteOfIt`, and `tools/known-issues/fixed/old_publisher_loses_auto_representation.py`.
