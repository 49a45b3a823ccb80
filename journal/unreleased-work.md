# The work after 0.5.0 that was never released

Release 0.5.0 is 6d49f3ea. More work followed it, through f79a8da4, 38ce297d and 86ca436f, and never passed CI. Those commits are gone, but their last tree is kept as 115c91e9.
The next commit, 834ddff7, sets the tree back, so reverting it brings the work back, with conflicts wherever later fixes touch it.

**What it holds.** Low-latency HLS and DASH; slivers and rationed caches; ISPs; device tokens, holds and adjustments of pay; premieres; viewing figures; an `app` module; a shorter manual. Its journal has an entry for each.

**Its known faults.**

- `PlacementBenchTest` counts hundreds of `wrong_pair`, untraced. The suspect is a change for live joiners, whose revert stopped half way, so `JoinersTest` and `RelaysTest` fail too.
- Slivers did not play with the origin and a sixth of the boxes dead.
- Another publisher on another encoder run reuses a low-latency number, listed parts get 404 after 22 s, and an export after a restore can lack newer holds.
- Its README's figures were measured with changes that it no longer has.

## Its fixes of bugs that 0.5.0 has too

| Bug | Here |
|---|---|
| Races in `InForceTest` and `DemoTest` | [Ported](steady-tests.md) |
| Like races in `OriginsTest` and `OriginUploadsTest` | Ported |
| first_live_segment_is_a_message | [Ported](bugs/first_live_segment_is_a_message.md) |
| gap_becomes_a_segment | [Ported](bugs/gap_becomes_a_segment.md) |
| automatic_stream_mixes_the_past | [Ported](bugs/automatic_stream_mixes_the_past.md) |
| Players led past an end, which its `Reloaders` closed | [Ported](bugs/player_led_into_next_programme.md) |
| A home keeps to one origin while others have room (K131) | [Ported, and undone](bugs/home_keeps_to_one_origin.md) |

Only its entries in `journal/bugs` and its changed tests have been gone through, and not the entries on its features.

going_back_is_unpaid, payouts_miscount_accounts, preheat_ignores_slivers, restart_stops_low_latency_players, restore_releases_withdrawn_edition and restore_revives_voided_tokens are bugs of its own features.
