# A live name that had left the window gave the next run's bytes

**Found by** a model tester of live channels, from reading.

**How it showed.** After an encoder's restart, `900-1.m4s` was listed as `900-1.m4s?hearthcast-version=1`. Once the first had expired, its plain name answered 200 with the second, where the manual says 404.

**Cause.** `LiveFiles.retained` pointed every plain name at its newest version. Only a top playlist needs that, for its keys and side files.

**Fix.** Segments get no such name.

**Test.** `LiveChangesTest.aNameThatHasLeftTheWindowDoesNotGiveTheNextRunsBytes`, seen to fail first.

**Left.** A name whose every content has been gone for two minutes is free again, and is listed plain when the encoder next uses it. Remembering all names would grow without bound.
