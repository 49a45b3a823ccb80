# A live playlist was 503 while only the origins were down

**Found by** a model tester of live streams.

**How it showed.** If the origins died between the announcement of an index and its fetch, reloads got 503 after 15 s, though schedulers answered.

**Cause.** `OpenTitle` renewed its confirmation only when it held the newest index. The limit is meant for silent schedulers.

**Fix.** A scheduler's answer confirms, whether or not the newer index can be had. Beside it, a model's review found that `Playback.surplusUs` still counted a track that was no longer a ladder's top, and threw if a restore had taken it away; it now passes over those.

**Test.** `OpenTitleTest`.

**Cost.** A home that cannot get newer indexes shows a playlist that stands still, not a 503.
