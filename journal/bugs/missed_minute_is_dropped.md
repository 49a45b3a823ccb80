# An event lost what its publisher had missed

**Found by** a model tester of encoders.

**How it showed.** The encoder restarted during an outage of 80 s. The recording lacked the new run's first 20 segments, which the encoder listed to the end.

**Cause.** A new run was held to the minute that a new channel's edge waits for, and the rest was dropped. An MPD did the same, and an event without any restart lost all but 40 s of an outage of over ten minutes.

**Fix.** A new run may be as long as the outage, and a minute more. The limit of ten minutes no longer applies to an `EVENT` playlist.

**Tests.** `LongPastTest.nothingOfAnEventIsLeftOutAfterAnOutage` and `norOfAnMpdWhoseEncoderRestartedMeanwhile`.

**Cost.** An event's edge returns only once its backlog has been sent.
