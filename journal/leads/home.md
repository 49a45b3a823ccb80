# Leads on the home and on publishing titles

A verdict for each of the testers' suspicions. "From reading" means that no test was run for it.

## Fixed

| Lead | Entry |
|---|---|
| A disk that other files fill stops lending | [full_disk_stops_lending](../bugs/full_disk_stops_lending.md) |
| The top URL's token goes to another host's mirror | [token_in_unknown_place](../bugs/token_in_unknown_place.md) |
| `discard` erases a replaced edition | [discard_erases_replaced_edition](../bugs/discard_erases_replaced_edition.md) |
| A live event, or a film of several periods, gets too short a pause | [paused_viewer_loses_edition](../bugs/paused_viewer_loses_edition.md) |
| `/NAME/` drops the edition; `If-Match`; 416 for an empty file; 404 for an edition not yet heard of | [gateway_loses_edition](../bugs/gateway_loses_edition.md) |
| `wasRevoked` outlives `--undo` | [undone_revocation_blamed](../bugs/undone_revocation_blamed.md) |
| `film.m3u8` beside `film/` | [library_skips_nested_titles](../bugs/library_skips_nested_titles.md) |
| A pause of 60 s in mid-segment loses it | [reading_players_refetch](../bugs/reading_players_refetch.md) |
| In-place links take one token form, or an expired one | [in_place_link_gets_wrong_token](../bugs/in_place_link_gets_wrong_token.md) |
| A calendar that ran into the next month costs that month | [wrong_calendar_resets_limit](../bugs/wrong_calendar_resets_limit.md) |
| `Allowance.isSaving` sticks after a hung disk | The count has a thread of its own, whose queue nothing else fills. It has no test. |

## Fixed earlier, from reading

| Lead | Entry |
|---|---|
| The library gets another rung | [rerunged_request_dropped](../bugs/rerunged_request_dropped.md) |
| A live track is sized by its first segments | [slate_start_stalls_browsers](../bugs/slate_start_stalls_browsers.md) |
| An old id's receipts go under the new id | [enrolling_again_loses_receipts](../bugs/enrolling_again_loses_receipts.md) |
| A client that half-closes gets no answer | [pipelined_requests_dropped](../bugs/pipelined_requests_dropped.md) |
| A title not yet heard of is 404 | [published_title_is_404](../bugs/published_title_is_404.md) |
| New folders are not synced | [new_folders_not_flushed](../bugs/new_folders_not_flushed.md) |
| An edition goes while a scheduler is silent | [replaced_edition_deleted_early](../bugs/replaced_edition_deleted_early.md) |
| Two periods share paths | [second_period_gets_first_periods_bytes](../bugs/second_period_gets_first_periods_bytes.md) |
| A 416 is taken for an empty file | [short_file_published_empty](../bugs/short_file_published_empty.md) |

## Shown not to happen

- **HLS and DASH swap rungs that differ only by query.** The bytes are compared, and the package is refused: `TemplatesTest.rungsThatDifferOnlyByQuery...`.

## No broken promise

- `findTitle` gives null when no scheduler answers. The manual says so, and offers `lookUpTitle`.

## Not tried

- Gateway: a 307's waiting time that stays in a live reload URL; requests in absolute form; a file named as the steering manifest; a live name that becomes a title on demand; a file that a query chooses, at the fallback; `Playback.guides`.
- Library: a cancelled future keeps its place; refusals without jitter; a rendition's second map in `SaveTrack`; margins of deadlines under 100 ms; the half-second wait for another origin's pass; a live viewer without two relays.
- Box: a proof, or an open request, at a change of key; a segment over the cache's limit blamed on the disk; a passing read error that costs a month; caches that stayed small after two restarts.
- Origins: a stale mirror is final; one unreadable file; uploads to a hung disk; slices that evict each other; `DELETE` of a listed title; drafts left by an unchanged publish.
- Publishing: `SegmentTemplate@index`; a base64url token that `-` and `_` split; a remote period below a UUID; `PackageKeys.SCRIPT` on folders; a login page for strangers; unframed answers from a URL that works once; a detour that is down at the start.
