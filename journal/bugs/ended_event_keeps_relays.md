# The relays of `--expect` stood by after the stream had ended

**Found by** a model tester of relays.

**How it showed.** 172 s after the end, with no viewer, a scheduler still had four relays.

**Cause.** Only the index records an end, and the catalogue kept the announcement. The name's next live programme inherited it too.

**Fix.** While any live title is announced, control asks the origins every 5 s which have ended, and commits `End` for those. It commits the same before it lists another programme under the name.
Having the publisher say it was not built: a channel can end while control is down, and its publisher then exits.

**Tests.** `LiveOriginsTest.anAnnouncementEndsWhenTheOriginsHaveTheEventsEnd` and `anAnnouncementGoesOnWithItsProgrammeAndNoFurther`.

**Cost.** Control's log has a new kind of entry.
