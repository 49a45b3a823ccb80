# A recording stopped 15 s into an outage of the schedulers

**Found by** a model tester that checked a record of requests.

**How it showed.** Every segment of an ended event got 503, though all were on the box's disk. A film played on.

**Cause.** Any live index went stale after 15 s without word of the channel, and then named no file.

**Fix.** One that has ended never goes stale. One that has not still names its files once a look for a newer one has failed, and its playlists are served to a [rewound player](paused_player_loses_playlist.md).

**Tests.** `CatchUpOutageTest.aRecordingNeedsNoNewerIndex` and `aRewoundPlayerPlaysOnWithNoWordOfTheChannelAtAll`.
