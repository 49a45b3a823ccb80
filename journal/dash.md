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

## Wrong guesses

- That ffmpeg reading the package from disk would be the reference for tests. It never ends on a `SegmentList` of byte ranges in a
  local file, and its frames differ between kinds of addressing. The reference is the same package from nginx.
- That a representation always has a duration or a timeline. Shaka Packager writes its first live MPD with neither.

ffmpeg 5.1 drops one segment of Shaka Packager's static `$Time$` timelines, from disk as through the gateway. dash.js plays them to the end.
