# A paused viewer lost a replaced edition

**Found by** the manual, which knew it, and shown by a model tester of players and boxes.

**How it showed.** A short title was replaced during a pause of 9 minutes, and its remaining segments were 404.

**Cause.** A replaced edition could be idle for its running time, 5 minutes at least. That time was also worked out wrongly: as 0 for a live event, and as one period's for a film of several.

**Fix.** Every replaced edition may be idle for three hours. A 304 now counts as playing too.

**Test.** `LeftoversTest`, whose times were raised to three hours and seen to fail first. The 304 has none.

**Cost.** Origins and boxes keep a short title's old edition for up to three hours longer. A longer pause still loses it.
