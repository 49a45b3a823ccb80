# The open bugs' exact conditions

The [README](../README.md#known-issues) gives each of these one short line, and links to its test. What cannot be fixed is [in the manual](../docs/limits.md#what-cannot-be-fixed).

## A recording lacks some of its event

- An event that changes between a ladder and a lone playlist [can lose](bugs/reshaped_event_loses_its_past.md#what-a-model-tester-of-this-fix-found) its separate sound, or an untyped past of under a minute. A lone run of under a minute between two runs of the ladder is taken for a slate.

## Requests are dropped, late, or refused without need

- Of the last 322 simulated fleets, 21 refused more than need be, by up to 6% of requests. Earlier builds refused up to 40%, where caches are empty and boxes are slower than the lowest rung. Half of those with one rung and a live channel do. Many with room for the top rung downgrade too much.
- With more than one of a region's schedulers at a site, losing the site leaves some titles without boxes for about a minute: a fifteenth of all runs, with six schedulers at three sites.
- With every scheduler dead and over about 8,000 homes for each origin, a home may wait longer than a request for its first turn at an origin.
- A scheduler that can reach no origin, as with only IPv6 beside origins with only IPv4, keeps its boxes but gives them no work, and `status` passes.
- After its line was cut for 8 s, one home in eight that cannot read ahead [stays low](bugs/late_origin_segment_pins_the_ceiling.md) for 20 or 24 s.
- When a link that many homes share is suddenly overloaded and queues for seconds, more than the excess is refused for 12 s, and at worst everything.
- hls.js stops when it is sent to a live channel's fallback, if the two number segments differently. That follows an encoder's restart within the channel's first window, its going back in a window of over 16 segments, or a takeover by an encoder with nearly the same numbers.
- dash.js stays frozen until it is reloaded, if it tunes in while a live encoder is down and just after its publisher or scheduler has restarted.
- Live players stall for more than a segment in a sudden shortage, if their ladder cannot be mixed or is in byte ranges, though its lowest rung fits twice over.
- So do low-latency players, for 5 to 8 s, since a segment has to be finished on the rung that it began on.
- VLC and ffmpeg stop at the end of a live MPD's period, if a new publisher had to leap.
- The library's `liveOrder` omits an HLS segment that was sent again on the asset track, once it has left its playlist. Only an application that is behind the whole window misses it. The same goes while nothing in a playlist or MPD is on its own track. The index could note such a segment's place, which was not built.
- A request for a byte range over many segments ends in a dropped connection, if supply fails on the way for over 45 s.
- A gateway leaves a request unanswered for over 7 s, if its box gets only about one percent of a core.
- hls.js loses a few seconds on its return from the fallback, if it changed rung there and the encoder forgets discontinuities, as ffmpeg does with `append_list`.
- Peers cannot reach a home behind a Linux router with no firewall for 35 s, if its public port changes just after it was checked and the cluster has one origin and one region.
- A viewer whose line is barely fast enough gets its first segment from an origin, or is refused it, though boxes are free.
- In one or two simulated runs in a thousand, service or the top rung is not back 40 s after the last fault. It takes caches too small for 16 segments on all rungs, or an uncached title whose only rung has a high bit rate.

## Targets for speed and size are missed

- The household's own upload keeps under 80% of its speed, if its router has only 5 ms of buffer and the box's processor is shared with busy programs.
- A box that fills its uplink while it plays takes over 128 MB and 0.07 of a core, and may deliver under 90% of the line.
- Behind a simulated router with 6 ms of buffer and as much jitter, the household's upload can keep 77% of its speed, against a target of 80%.
- At 80,000 requests a second on one shard, a stall can take placement's p99.9 to 190 or 280 ms, against a target of 30. In two of the release's three runs, over 0.1% of asks got no boxes; whether the shard or the new generator is the cause was not traced.
- While turns are to spare, viewers of a film that no box has dial a silent origin five times a request.
- A viewer's first upload slot takes three round trips to get, not one, and one more for each box that turns out to be full.

## Without a test

- **Six low-latency channels through a scheduler's restart** refuse 0, 41 and 339 in 100,000 on three seeds, where the mark is 5. The worst came about 50 s after the return, when merged trees kept more roots than the cap could feed. Next to try: let `dismissWeakRoot` go down to one.
- **Polls and joins at an overloaded scheduler** keep less than 80% of their best, and asks have no valid table: [goodput](goodput.md).
- **A grant can name a relay whose order was lost:** one or two in each of [the fleet's runs](whole-fleet.md#the-third-run).
- **A plain start that fails after sealing** makes the next one leap without need. Its story is `moments=4 event=1 start@0 kill@2700/standby kill@6000+1900 stores@7700+500`.
