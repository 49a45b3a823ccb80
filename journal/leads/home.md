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
| A box whose own calendar lags gets a second allowance | [lagging_calendar_resets_limit](../bugs/lagging_calendar_resets_limit.md) |
| A read-only disk counts as full | [read_only_disk_loses_cache](../bugs/read_only_disk_loses_cache.md) |
| A new key is lost on a full disk, and a hung write misses later epochs | [full_disk_cannot_change_key](../bugs/full_disk_cannot_change_key.md) |
| A look-up takes a stale scheduler's word | [stale_word_gives_404](../bugs/stale_word_gives_404.md) |
| Requests in absolute form; refusals without jitter; the cache's limit blamed on the disk | [small_wrongs_of_a_home](../bugs/small_wrongs_of_a_home.md) |
| An ended live name that is published again | [ended_channel_swaps_edition](../bugs/ended_channel_swaps_edition.md) |
| A live viewer without two relays loses the fallback (its low rung is open) | [calm_live_ladder_has_no_fallback](../bugs/calm_live_ladder_has_no_fallback.md) |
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
| A proof at a change of key | [late_proof_earns_nothing](../bugs/late_proof_earns_nothing.md) |
| `Playback.guides` keeps a former top track | `surplusUs` passes over it, and nothing else reads it |
| A 416 is taken for an empty file | [short_file_published_empty](../bugs/short_file_published_empty.md) |

## Shown not to happen

- **HLS and DASH swap rungs that differ only by query.** The bytes are compared, and the package is refused: `TemplatesTest.rungsThatDifferOnlyByQuery...`.

## No broken promise

- `findTitle` gives null when no scheduler answers. The manual says so, and offers `lookUpTitle`.

From reading:

- A 307's waiting time that stays in a live reload URL only brings a 503 sooner, and never in under a second.
- A running channel that is replaced by a title on demand leads its players there, as G6 says of any new edition.
- A cancelled future's request still ends by its deadline, and the manual offers no cancelling.
- A request that is open at a change of key is still played or refused in time.
- A count that cannot be read costs the month, as `docs/box.md` says: the limit is a hard stop.

## Of the known lists

- An upgrade resent 8.6% of a title: no longer seen. The audit from 7b5679c kept its caches, with 243,210 bytes from origins, in one run.
- The household's share behind a short buffer: [narrowed](../bugs/jitter_hides_short_buffer.md). A viewer that lies about delay leaves the household 15% of its speed, where an honest one leaves 99%: open, as [manual 29](../known-lists.md#from-the-manual).
- A box's 128 MB: [open, after a try](../box-footprint.md#still-over-when-reading-ahead-in-a-film).

## Not tried

- Gateway: a file named as the steering manifest. A file that a query chooses goes to the fallback without that query, by reading, if it is the first of its path.
- Library: a rendition's second map in `SaveTrack`, which by reading is left out; margins of deadlines under 100 ms; the half-second wait for another origin's pass.
- Box: caches that stayed small after two restarts.
- Origins: a stale mirror is final; one unreadable file; uploads to a hung disk; slices that evict each other; `DELETE` of a listed title; drafts left by an unchanged publish.
- Publishing: `SegmentTemplate@index`; a base64url token that `-` and `_` split; a remote period below a UUID; `PackageKeys.SCRIPT` on folders; a login page for strangers; unframed answers from a URL that works once; a detour that is down at the start.
