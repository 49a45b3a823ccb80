# A segment far above its track's listed size was handed to a browser too slowly

Also live_slate_starves_browsers and busy_scene_is_paced.

**Found by** model testers of the core and of players.

**How it showed.** With no shortage, a channel that had opened on a still picture took 14 to 31 s to hand each segment to a browser, for the rest of its life.
A film's busy scene took 13.6 s for each 4 s.

**Cause.** A browser with a short buffer is held to four times the top rung's listed rate, and that time had no bound. The listed rate is a mean, and a live one is that of the first window.

**Fix.** That pace is now at most a quarter of the playing time. A bound of the whole playing time would have kept the promise, but the browser would then measure
no more than the segment's own rate, and step down.

A live rung is also listed at no less than half of its declared bandwidth, so that relays, the origin's queue and the steering no longer plan for a thirtieth of the real rate.
Half, since the declared figure is a peak. Listing it again whenever its mean moves would churn the directory, and homes would disagree on which rungs are striped.

**What remains.** A channel with no declared rate keeps its first size. Memory no longer depends on that: see zapping_exhausts_box.

**Tests.** `HandOverTest.withoutAShortageABrowserGetsEvenAFarLargerSegmentThanListedInAQuarterOfItsPlayingTime` and `ChannelTest.aChannelThatOpensOnAStillPictureIsListedAtHalfItsDeclaredRates`.
