# A restore made later editions unplayable, and a purge missed them

This covers `restore_cuts_off_viewers`, `restore_drops_start_of_event` and `purge_misses_late_edition`. A model tester of the operator's tools
found all three.

**How it showed.** A viewer of an edition from after the backup got 404 once control was restored. An event that a standby had taken over lost
all that came before the takeover. And a `purge` left on a late origin an edition that only that origin knew.

**Cause.** Editions that control learned of from servers were only ever withdrawn, as was a live one that gave way to its successor. A purge
covers the editions known at the time.

**Fix.** Two new entries, `KeepPlayable` and `RelistKeeping`, keep such editions as replaced, as a `publish` would have. One that is later than
its name's waits the longest pause before it is deleted, as it did when withdrawn. While any server is unheard, control notes each purge, and
applies it to what that server brings.

**Left.** A name that is not in the backup stops playing until it is published again, as the manual says.

**Tests.** `RecallTest.playersFinishEditionsThatARestoreUnlists` and `aPurgeCoversAnEditionThatOnlyALateServerKnew`.

**Cost.** Two kinds of entry at which an earlier release stops. Such editions stay on disks until they have been idle for three hours.
