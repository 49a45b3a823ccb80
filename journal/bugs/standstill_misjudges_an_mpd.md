# The gateway misjudged an MPD after an outage (K43)

**Found by** model testers of live channels, by reading. Both then showed in `ShownMpdTest`.

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A viewer who came back to a lagging channel got an MPD that was minutes old. | The old one is kept for watchers until the channel has caught up, and was kept with none. | It is dropped after 90 s without a reload. | `aViewerWhoReturnsLongAfterAnOutageGetsTheNewestMpdThoughTheChannelLags` |
| With long thumbnail segments, the period before a hole got no end, which dash.js needs. | Its end and pace were taken from all its representations. | Only sound and pictures count. | `longThumbnailsDoNotSayWhereAPeriodEnds` |
