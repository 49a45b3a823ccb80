# A delayed `apply` retired the only origins that had an event's end

**Found by** a model tester of the fixes to control.

**How it showed.** `apply` checked a live event's copies, and then could not reach control for some seconds. The disk of the origin that was to stay filled, and the event ended with its last segments on the others. The retirement went through.

**Cause.** The commit depended on the catalogue being as it was checked, but a live title grows without changing the catalogue.

**Fix.** While an event is on air, a check holds for 2 s. The client turns that into a time by control's calendar, and the log refuses a later entry, so neither retries nor pauses stretch it. The digest also covers each edition's end, for one that comes during a long check. On refusal `apply` checks again, as before.

**Cost.** `ApplyChecked` has one more field, within the new format 4. A control that always takes over 2 s, as with slow look-ups of names, retires no origin while an event is on air.

**Not chosen.** The digest alone: control notes an end up to 5 s late. A second check after the commit: it could only report the loss.

**What remains, by reading.** Segments that arrive between a title's check and the commit are not checked. They are at risk if every origin that stays fails in those seconds. Closing that needs the leaving origins to refuse uploads before the check.

**Test.** `OriginDutiesTest`.
