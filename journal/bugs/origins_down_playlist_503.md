# A live playlist was 503 while only the origins were down

**Found by** a model tester of live streams.

**How it showed.** If the origins died between the announcement of an index and its fetch, reloads got 503 after 15 s, though schedulers answered.

**Cause.** `OpenTitle` renewed its confirmation only when it held the newest index. The limit is meant for silent schedulers.

**Fix.** A scheduler's answer confirms, whether or not the newer index can be had. Beside it, a model's review found that `Playback.surplusUs` still counted a track that was no longer a ladder's top, and threw if a restore had taken it away; it now passes over those.

**Test.** `OpenTitleTest`.

**Cost.** A home that cannot get newer indexes shows a playlist that stands still, not a 503.

## It came back

**Found by** the first run of 0.4.0's cases on 0.6.0. It held on 0.5.0.

**Cause.** The fix of [a frozen playlist](half_fetched_index_blocks_channel.md) undid the one above, and rewrote its test. Each had judged the playlist by time alone, and so had to get one of the two cases wrong.

**Fix.** They differ in whether the channel goes on. A home knows how old the newest index is, even if it cannot fetch that. If no origin can supply it, and it came within 15 s of the one at hand, the old playlist stays.
A title with a fallback still goes there after 15 s.

**Rejected.** Counting how many indexes the home is behind: a ladder makes several for each segment.

**Test.** `OpenTitleTest.anIndexIsServedThroughAnOutageThatCameJustAfterTheNextButNotWhileTheChannelGoesOn`, seen to fail first.

**Cost.** While a channel goes on at origins that cannot supply it, the 503 comes up to a segment later.
