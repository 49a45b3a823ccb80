# Random broadcasts

## Problem

The live path was fixed one story at a time, and testers kept finding more: 39 cases in 0.7.0, most with one publisher and no failed server.
Each needed two or three ordinary things at once, such as empty subtitles and a takeover. Scripted tests have only the combinations that somebody thought of.

## Design

A seed draws a **story**: an encoder's traits, and a list of incidents. The real `LiveChannel` and the gateway's real `Responder` play it on fake time, one oracle judges, and a failure is shrunk to a line that replays it.
All is in `box/src/test/java/hearthcast/box/broadcast`.

```sh
tools/broadcasts sweep 0 1000        # THREADS=4; shrinks one failure of each rule
tools/broadcasts play 'moments=5 subs=2 start@0 restart@2800'
tools/broadcasts settle              # after a fix: moves stories from open.txt to holding.txt
```

| Job | Classes |
|---|---|
| Stories | `Trait`, `Incident`, `Story`, `StoryDice`, `StoryShrinker` |
| Time and threads | `Strands`, which is the product's `Ambient` |
| Encoders, and the truth about each segment | `DrawnEncoder`, `Feed`, `Shot`, `ShotBytes`, `PlaylistWriter`, `MpdWriter` |
| Two origins, control and a home's viewer, as models | `Staged…`, `PublisherLine` |
| Players, with parsers of their own | `StagedAudience`, `StagedPlayer`, `PlaylistSight`, `MpdSight` |
| The oracle | `ViewerRules`, `TimelineRules`, `FileRules`, `PartRules`, `ProgrammeRules`, `LibraryRules`, `Debts`; what it lets pass is in `Excuses` |

Every segment names its encoder, rendition, run and moment, in its bytes and its `EXTINF`. So the oracle needs no model of the publisher: it compares what players are given with what encoders made.
Of the product's logic it uses nothing. It does unpack an index, to see whether that has ended or promises segments, and it knows the kinds of track.

CI plays `box/src/test/broadcasts/holding.txt`, and expects each group of `open.txt` to fail.

### Choices

| Question | Tried or weighed | Chosen |
|---|---|---|
| How a test sets the clock | A constructor's argument would have touched most of the live path, while it was being fixed. A first trial had a static class and a system property. | `Ambient`, bound to a thread, and `PageSizes`, a scoped value. A few lines changed in each of 41 files. `PageSizes` checks what a comment only said: nothing that is remembered of a run is sealed. |
| Threads | The trial ran all on one thread, and a wait only moved the clock. No request could be held, so it had no parts. | Real virtual threads that take turns in a fixed order, and wake at ticks of 100 ms. That also gives several players in a home, and a publisher that stands still between two calls. |
| The cluster | `MemoryCluster` is one map with switches, and cannot say who has what after two outages. | Two disks, terms, vouching and a spool for each host, written from `Fence`, `OriginFence` and `CatalogRules`. **They must be kept in step with those by hand.** |
| At a breach | The trial stopped at the first, and needed a list of rules to defer. | Play on, and keep each rule's first. |
| Drawing faults | Each by itself, often near another: in 600 seeds no story had the three or four that the harder cases need. | Also eight compounds, such as a host's reboot or a site's loss, and late starts. |

The same seeds gave the same transcripts in two JVMs, for 200 of 200.
A sweep plays 3.5 to 5 stories a second on five threads of a machine whose load was 100 to 150. By a profile the publisher takes 44% of that, and the gateway 38%. **100,000 seeds would take six to eight hours so.**

### Wrong guesses

These looked like the product's bugs, and were the test's:

- A rerun on an encoder that had never been published was held to the old recording. It is another programme.
- An MPD without timelines did not state its periods' ends, so it promised segments in the hole of a restart.
- A rendition that returned to the ladder was owed its earlier segments, which only the MPD still listed.

Shrinking keeps the rule, not the cause. It often slides to a simpler bug that breaks the same rule, so a rare cause hides behind a common one until that is fixed.

## What the oracle lets pass

From [limits.md](../docs/limits.md) as it was in 0.7.0:

- Segments that only lost disks had are refused, and a lost index takes the past. For a lost page it is stricter than the manual: the three newest segments before the loss have to stay.
- Two HLS encoders may lack or repeat moments at a takeover, if one lagged. A story counts as such if the main encoder is ever down or held up.
- A segment is owed only once a publisher that nothing hindered could see it for 5 s. That covers the last one before a restart, and is wider than that.

**Others,** each with its ground. A second reader [found](leads/testers-of-0.7.0.md#the-excuses-as-second-reader) two of the first set unsound and four too wide, and this is what is left of them:

| Excuse | Ground |
|---|---|
| Watchers lose the past at a leap, if an origin was away or had restarted since the channel last moved, or a past was being joined. So they do if another encoder takes over from an index with promises, which no second reader has checked. | publishing.md |
| A new programme may begin if the last index or a page was out of reach within 10 s. Newcomers may lack the past until 14 s have passed without a fault, or 44 s after a loss. The recording must have it. | publishing.md |
| A rendition that has left the ladder gets 404, until 14 s without a fault after its return. One that hangs gets 404 only from a recording, which may lack it only if that lasts into the last 6 s, or its host shuts down. | publishing.md |
| A listed segment whose file the encoder never had may get 404, or become a gap. | publishing.md lists a long past before it is read |
| A sliding HLS window that goes on at a later number needs no seam, if its segments have no timestamps. Nor does an event's rendition that restarts alone by the clock. | Real ones have; most drawn ones do not |
| An ad that goes on needs no seam, whichever airing or encoder its next segment is from. | The bytes are the same |
| One encoder's segment is not owed if the next moment that was given is the other's, and was made before this one's publisher began. | It was the other's turn |
| 503 needs a cause within 10 s: a fault of the home or of origins, an index that promises files, or for a new rendition an outage of control. A request for what is still being made may also fail after a fault of the source. A publisher may exit while it is starting. | players.md, publishing.md, low-latency.md |
| `liveOrder` may list an absent key while a playlist has promised segments. | library.md, since 0.8.0 |

A sliding window's segments from before a publisher began are owed like any others. That showed [a standby's loss](bugs/standby_skips_short_window.md) at once.
Narrowing the 503s showed listed parts that are refused with no fault at all, in 19 of seeds 0 to 799.

**Not granted:** that an MPD's growing segment which is never finished may give way to a later period. limits.md never said so, and its stories stay open.

With parts, the drawn MPD announces a period of other media a segment ahead, as its `minimumUpdatePeriod` demands. One that is held up keeps its map, since nobody could know of a new one. A cue's period still comes late.

## What it sees

On 0.7.0's logic (fe7baa43), **336 of seeds 0 to 999 fail.** The staged control had no tombstones for that, as 0.7.0's had none that a publisher met.
Of seeds 0 to 699, 256 fail there, and **143 on 8799df19,** which has the fixes of the publisher and not yet those of the gateway. Of those 143, 103 break a rule about parts, automatic streams or a listed URL. Seven had held in 0.7.0.
The old sweep came before one repair of the drawn MPD, the second of the wrong guesses above. The gateway's first fixes (e2967453) then closed 15 of the kept stories; no sweep followed them.

A cause counts as found if a drawn seed shrinks to the case's conditions and breaks its rule. That was judged by reading each story beside its case, not by applying each fix alone.
The dice were written with the cases in view, so this shows that the oracle sees such bugs and that chance reaches them. It does not show that unknown kinds are reached as often.
Seeds above 999 were picked by their text from the first 20,000, and then played.

**It finds 31 of the 39, or 79%;** 26 within the first 1,000 seeds.

| Case | Seed | Shrunk story |
|---|--:|---|
| `resumed_numbers_drop_the_start` | 522 | `moments=4 event=1 start@0 restart@4200/resuming` |
| `restarted_sound_loses_its_past` | 14 | `moments=4 event=1 sound=1 start@0 absent@2000+2600` |
| `many_keys_cut_off_the_start` | 434 | `moments=86 event=1 keys=3 start@170800` |
| `rung_added_without_control_is_refused` | 973 | `moments=17 dash=2 sound=1 start@0 absent@0+30500 control@28500+31000` |
| `known_one_lost_page_takes_the_past` | 1297 | `moments=28 event=1 start@0 kill@19800/standby restart@19800 loss@19900` |
| `rerun_replaces_fuller_recording` | 544 | `moments=4 rerun=1 start@600 start@4400/spare shutdown@5600/ending` |
| `standby_cuts_finished_recording_short` | 106 | `moments=8 event=1 start@0 start@1600/standby/spare shutdown@13200/ending outage@43800+17900/first outage@43800/second/old-disk/20 start@45800/standby` |
| `second_restart_overwrites_the_past` | 288 | `moments=25 event=1 start@0 restart@24100 restart@42200` |
| `live_order_omits_repeated_ad` | 923 | `moments=12 event=1 ads=7 library=1 start@15100` |
| `dash_takeover_keeps_other_encoders_init` | 542 | `moments=4 dash=1 subs=2 start@0 start@7800/spare` |
| `empty_subtitles_repeat_at_takeover` | 57 | `moments=4 subs=2 start@0 start@900/standby/spare kill@5100+2900` (as a missing seam) |
| `known_rungs_differ_after_takeover` | 106 | `moments=4 rungs=1 spare-lag=700 stagger=300 start@0 start@5600/standby/spare shutdown@7200` |
| `known_waiting_publisher_undoes_unpublish` | 776 | `moments=5 start@0 start@4000/standby control@4000+300 unpublish@4200` |
| `starting_publisher_undoes_unpublish` | 541 | `moments=4 start@0 start@13300 pause@13300+37600 unpublish@33300` |
| `waiting_standby_undoes_purge` | 735 | `moments=4 start@4700/spare shutdown@7500 start@81400/standby unpublish@92400` |
| `live_order_skips_after_outage` | 63 | `moments=4 event=1 library=1 start@0 shutdown@2900 outage@2900+5100/first start@7600/spare` |
| `box_restart_takes_dash_past` | 505 | `moments=32 event=1 dash=1 start@63900 join@70600/ffmpeg reboot@72800` |
| `box_restart_loses_auto_parts` | 1633 | `moments=4 rungs=1 parts=1 start@0 join@6200/page/auto reboot@8100` |
| `browsing_breaks_other_players_parts` | 73 | `moments=4 rungs=1 parts=1 start@0 join@5500/page/auto browse@7900` |
| `single_file_parts_are_404` | 138 | `moments=4 rungs=1 parts=1 ranges=1 start@0 join@18000` |
| `growing_segment_range_is_404` | 708 | `moments=4 dash=1 parts=1 start@5300 join@6200/ranged` |
| `rewound_dash_segment_is_empty` | 80 | `moments=12 dash=1 parts=1 start@0 join@15400/pauses` |
| `auto_parts_get_old_initialization` | 6491 | `moments=14 event=1 rungs=1 maps=2 parts=1 start@0 join@3500/page/auto` |
| `dash_beside_hls_gives_old_initialization` | 1633 | `moments=11 dash=2 rungs=1 maps=2 parts=1 start@0 join@10200/page/auto` |
| `last_parts_listed_under_wrong_segment` | 621 | `moments=4 parts=1 prompt-end=1 start@0 join@4400/page` |
| `next_period_segment_listed_in_old` | 310 | `moments=8 dash=1 parts=1 cues=8 start@0` (with DASH alone) |
| `new_edition_drops_auto_representation` | 31 | `moments=4 dash=1 rungs=1 boxes=1 start@2300 join@2900/page start@14900` |
| `gaps_change_part_target` | 69 | `moments=4 parts=2 start@0 join@200/page kill@21100` (another index without parts) |
| `lost_part_exceeds_target` | 138 | `moments=7 rungs=1 parts=1 lost-parts=10 start@0` |
| `dash_beside_hls_is_listed_late` | 657 | `moments=10 dash=2 no-timeline=1 parts=1 start@0` |
| `mpd_named_first_halves_parts` | 2222 | `moments=10 dash=3 no-timeline=1 parts=1 start@0` |

| Missed | Why |
|---|---|
| `takeover_forgets_late_subtitles` | The oracle sees it in a written story: `moments=30 event=1 subs=1 start@0/standby kill@20000+8000/standby restart@20000+3000 absent@20000+24000/su`. Drawn ones shrank to the restarted sound's cause. |
| `dash_beside_hls_loses_lower_rung` | Likewise: `moments=30 dash=2 maps=1 boxes=1 rungs=1 start@0 join@5000/page/auto restart@15000 shortage@20000+30000`. Only earlier dice drew it. |
| `known_end_before_absent_origin_returns` | It can be drawn, but ten likely seeds did not show it. |
| `skipped_index_loses_listed_part` | A paused player's parts get 404 here too, but not by a slow fetch. |
| `known_boxes_not_asked_after_the_end` | No box has copies, and limits.md excused it. |
| `one_dead_origin_hides_recording`, `short_parts_fall_behind` | Their causes are in the viewer's core, which is only a model here. |
| `blocking_reload_misses_fallback` | There is no fallback. |

Also not drawn: HTTP sources and mirrors, files that grow after they are listed, segments of unequal length, origins that stop cleanly or are slow, a third origin, a stale catalogue in the home, clocks that differ, and races within a tick.

## Open kinds

[open.txt](../box/src/test/broadcasts/open.txt) has the present list, and [the sweeps](broadcast-sweeps.md) say how often they come, and why they stay.
