# DASH on the same index as HLS

## On demand

An MPD travels in the index as one more playlist, and its segments are ordinary files, so neither the index's format nor the boxes
changed. Both formats are read into the same list of renditions.

Sharing CMAF segments between two titles would tie their lifetimes together and put a title id in every piece. Two manifests in one
title need neither: a file's bytes have one place, whoever names them. A local manifest finds its sibling in the other format, but
only one that names no further file, so that nothing unreleased goes out by accident.

The manifest is read with the JDK's DOM. Everything that is not understood has to be written back, which a model of the schema would lose.

## Live

| Option | Why not |
|---|---|
| Pass the packager's MPD on | A template without a timeline has players ask by the clock, before the segment has come through peers. A restarted ffmpeg reuses its numbers and moves its start time. With `$Number$`, a timeline cannot leave a segment out. |
| **Write a timeline of what has been published, under names by period, track and time** | Chosen, by that reasoning; the first was not built. Each segment has two names in the index, its own and this one. |

A restart becomes a new period on the first encoder's timeline. dash.js 5.2.1 plays across one, with and without a timeline at the
source. ffmpeg 5.1 played 14 s of a live Shaka Packager 3.4.2 stream through the gateway without a jump.

## Periods

Thirteen bugs came from treating a live MPD as one series for each id. These rules replaced that.

| Rule | Where | Why not otherwise |
|---|---|---|
| What has been taken is marked for each period and representation, in media time. | `SourcePeriod` | Times on the manifest's timeline move when a packager rewrites its start. |
| A track carries one representation of each period, and sees all their untaken segments as one list. | `LiveLane` | The rules for gaps, memory and pace then hold across periods with no case of their own. |
| An ad that is listed ahead is taken as its time comes. | `LiveTimeline.isDue` | Taken at once, it slides the programme out of the window, outruns relays, and then looks like a frozen channel. |
| The present is where a listing last grew. | `LiveEdge` | By the calendar alone, an encoder whose clock is fast would never be published. |
| Periods are offered in order, and whole. | `PlayersMpd` | Players settle on what they first see. |

`LivePeriodsTest` runs 48 seeded schedules, half of them with outages and takeovers; 200 of each held once.

In Chromium, on real processes, dash.js 5.2.1 and Shaka 5.3.8 each played these through a gateway with no error. One run each, on an overloaded machine.

| Source | Result |
|---|---|
| Real video with two ads of their own ids, announced early, one of them an indexed file, and boundaries inside segments | Both played through, and ended. |
| ffmpeg, live to its end | Both ended. |
| Shaka Packager 3.4.2, live from UDP | 96 s without a stall. |
| ffmpeg and its publisher restarted together | Both went on. dash.js stood still for about 16 s, and Shaka for under 4. |

## Wrong guesses

- That ffmpeg reading the package from disk would be the reference for tests. It never ends on a `SegmentList` of byte ranges in a
  local file, and its frames differ between kinds of addressing. The reference is the same package from nginx.
- That a representation always has a duration or a timeline. Shaka Packager writes its first live MPD with neither.

ffmpeg 5.1 drops one segment of Shaka Packager's static `$Time$` timelines, from disk as through the gateway. dash.js plays them to the end.

## Details, as of 0.6.0

After an encoder's restart: A period waits up to five segments for sound or pictures that the last one had, unless the MPD is ffmpeg's.

While a channel's source or origins are down, players get its last manifest. After half its window, the gateway gives an MPD a deep window and its last period an end, which dash.js needs to go on later. Players keep that MPD until the channel has caught up, or has run for half a window (30 s at most).

In a live MPD, each period's representations take over the last one's tracks. A period with no start yet waits for one.

## Details, as of 0.7.0

A live MPD is rewritten as a timeline of what is published, three segments behind the edge, or four for a low-latency one without a timeline whose parts a player does not get. An ad that it lists ahead of time is published as its time comes.

An MPD ends when it turns static, or when the time of its `mediaPresentationDuration` or `availabilityEndTime` comes. Without a `minimumUpdatePeriod`, its last period's `duration` or `endNumber` ends it too.
A source that is down then is waited for as long as its window lasts. Where the clock numbers segments, the publisher follows a `UTCTiming` that is `direct`, or `http-iso` or `http-xsdate` on an allowed host.

A remote element keeps its own content if its link is left out, gives nothing or, live, fails.
