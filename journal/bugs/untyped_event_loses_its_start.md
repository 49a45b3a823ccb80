# An event that did not say so lost its start at a restart

**Found by** a model, by reading.

**How it showed.** With `-hls_list_size 0` and no `EXT-X-PLAYLIST-TYPE`, the old run slid out as the new one grew. So did an `EVENT`'s past behind a spare with a short window, and an MPD's behind a run that stated a depth.

**Cause.** Each update asked the newest listing whether it was an event's.

**Fix.** A playlist is an event's until its encoder is seen to drop a segment within a run, and for good once it has said `EVENT`. The index notes that for a successor. An MPD that has had no depth gets none from a later run.

**Cost.** A sliding window that restarts before it is full is longer until it first slides. An `EVENT` that slides is kept whole, with a notice, so it grows until it is unpublished.

**Test.** `GrowingPastTest.itOutlastsARestart`, `itOutlastsASpareThatHasOnlyAWindow` and `anMpdsOutlastsARunThatStatesADepth`. Three tests of `ChannelPlayerTest` expected a window that had never slid to lose its first two segments at a takeover, and now expect it whole.
