# What a home says of a channel that it cannot see

**Problem.** A home that was cut off from a channel's origins served its last playlist with 200 for good, and said 404 for the next segment, which
existed. An expected failure showed the first. The second was found by reading, and has a twin: for the 15 s in which an old index is served while no scheduler answers, a newer name got 404 too.

**What the home knows.** From inside it, a cut and an outage of the origins look alike: shards answer, and none can vouch for the edge. The old playlist is true and signed in both.

| Option | Verdict |
|---|---|
| Refuse the playlist after 15 to 32 s | Tried in two earlier releases, and reported as a bug both times: hls.js, mpv and ffmpeg give up on errors, but wait out a restart of the origins on an old playlist. |
| Serve it for good | A monitor or a television shows a frozen channel as healthy. |
| Serve it for ten minutes after the last word that it was the newest | Chosen. Ten minutes is a judgement, not a measurement. |

The ten minutes run from a shard's last "nothing newer", or else from the index's own age. So an encoder that has been down for an hour does not make a blip at the origins fatal, and opening the channel again does not start the count anew.

**Names.** 404 now needs a look and a probe that both ended in "not published". Anything else is 503. A programme that was replaced before its end keeps its 404, since its origins are often gone for good and the player has to start again.

**A trap.** The refusal cannot sit beside the other checks of an old index, which run before the fallback is considered: a channel with a fallback would have got 503 in place of its redirect after ten minutes.

**Tests.** Three in `OpenTitleTest`, each seen to fail first. They replace the expected failure, which asked for a refusal after 32 s.

On real processes, with a home cut from the only origin for 24 s, 0.6.0 gave 404 for all eight newer segments that were asked for, and this gives 503.
