# The losses and wrong answers that were on record at 0.7.0

The ids are those of the list that was made at that release. "By reading" means that nothing was run.

| Id | What | Verdict |
|---|---|---|
| N1 | Boxes are not asked after the end | [Fixed](bugs/known_boxes_not_asked_after_the_end.md), but for clusters where only device tokens enrol |
| N2 | One lost page takes a past | [Fixed](bugs/known_one_lost_page_takes_the_past.md), and [after the end](bugs/page_lost_after_the_end.md) |
| N3 | The end comes before an absent origin returns | [Fixed](bugs/known_end_before_absent_origin_returns.md) |
| N4 | A takeover skips or repeats time | [Fixed](bugs/N4_set_calendar_moves_takeover.md) for a calendar that is set. An encoder or rung that lagged is in limits.md. Two MPDs' start times were not reached. |
| N5 | An unread past is left out | [Fixed](bugs/N5_unread_past_lost_at_takeover.md) for HLS, and a rerun mends what two encoders made. With an MPD it was not reached. |
| N6 | Watchers lose the past at a second leap | By design: publishing.md gives the past only to later viewers, and nothing stored is lost. |
| N7 | Three gaps after a source failed for 1 s | Not reproduced. `LiveCdnTest.aFinishedLadderGetsNoGaps...` has such a failure at four moments. |
| N8 | Two restores; two short absences | [Cannot happen](leads/control-of-0.7.0.md) |
| N9 | `liveOrder` skips | [Fixed](bugs/live_order_skips_after_outage.md) for the outage. The resent segment is a known issue. |
| N10 | A leap renames an MPD's times | [Its entry](bugs/known_dash_timeline_rewritten.md) |
| N11 | A listed part gets 404 | [Fixed](bugs/skipped_index_loses_listed_part.md) |
| N12 | Rungs' discontinuities differ | [Fixed](bugs/known_rungs_differ_after_takeover.md) |
| N13 | A waiting publisher undoes `unpublish` | [Fixed](bugs/known_waiting_publisher_undoes_unpublish.md) |
| N14 | Parity comes too soon for a home of 0.6.0 | [Open](bugs/parity_shuts_out_old_box.md) |
| N15 | A window that begins at the next number | [Fixed](bugs/N15.md) |
| N16 | The cap is passed by bad requests, or a new scheduler | [Fixed](bugs/bad_requests_pass_cap.md) for the first. The second was not reached. |
| N17 | The upgrade from 0.6.0 leaves no room for floors | Not reached. It lies in origins of 0.6.0, and that upgrade's steps lower the cap first. |
| N18 | Slots in two drills | Not reached. [One](where-time-goes.md) was put down to the checker, which was mended, and [the other](premiere.md) lacked evidence. |
| N19 | A starved box's lease runs over | Not reached |
| N20 | `liveOrder` loses its last key in a leap | [Open](holes-in-the-library.md). The application can tell that it has. |
| N21 | A home shows an earlier end after a merge | Fixed before 0.7.0, whose journal had not said so: `HandoverTest.aReplacedProgrammeEndsWithItsLastEditionThoughThatHasALowerId`. |
| N22 | A restored ledger takes a credit back | [No pay changes](bugs/N22_restore_takes_back_forgotten_start.md) |
| N23 | A dead shard's grants for an order that was lost | Open as a check of the simulator. By reading no answer is wrong: the box says that it lacks the segment, and the viewer goes elsewhere. |
| N24 | A whole segment differs from its parts | The source breaks its contract. By reading, no URL gives two contents. |
| N25 | The demo credited more than its client took | Not reached |
