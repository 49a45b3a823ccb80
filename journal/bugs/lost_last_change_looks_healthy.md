# Origins were healthy after losing a title's last change

**Found by** reading, as what [two](lost_recording_looks_healthy.md) [fixes](moved_title_has_one_copy.md) had left.

**How it showed.** The only origin with an event's end lost its disk, and all were healthy with the first part. And after `publish --one-copy` had given an in-place title new URLs, `apply` retired the silent origin that had them.

**Cause.** Origins could only compare with each other, and an earlier state of a title is a valid one.

**Fix.** The catalogue is the witness. Control's leader already asked origins which announced events had ended, and now notes that of every live title. A publisher that leaves new URLs with too few copies notes their version.
An origin that is behind either is unhealthy, and `apply` does not retire a silent one if nobody else has those URLs.

**Not chosen.** Having the publisher note the end: it would wait for control to exit, and a channel must be able to end without that.

**Cost.** One more version of the directory for each event. Changing URLs with one copy needs control. Its log has two new entries, which 0.5.0 cannot read.

**Left.** An end that is lost before control has heard of it, which takes about 15 s, and the last segments of an event that never ended. A later `source-headers` [hid that URLs were old](new_headers_hide_old_urls.md).

**Tests.** `RecordingsTest.theFirstPartOfAnEventIsNotHealthyOnceItsEndIsLost` and `OriginUploadsTest.newUrlsWithOneCopyAreMissedWhileTheirOriginIsSilent`, both seen to fail first.
