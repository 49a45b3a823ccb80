# ffmpeg stands still when a live DASH channel goes on in a new edition

**[Since fixed](new_edition_stops_mpv_on_dash.md).** Seen on real processes, with this release and with 0.4.0 alone. With one origin down, a standby took an MPD over in a new edition. The gateway's MPD named
the new edition, but ffmpeg got 404s and no further frame in the half minute that it was watched. It plays on through a takeover in the same edition, and through either kind with HLS.

The likely cause, not traced, is that its DASH reader keeps the first `SegmentTemplate`, with that edition's id. There is no test.
