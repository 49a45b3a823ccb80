# `unpublish` passed in silence while watching homes had not heard

**Found by** a model reader of the tests. It is T5, and what was left of K145.

**How it showed.** `DemoTest` once got 200 for a title that had just been unpublished.

**Cause.** The wait for homes returned nothing. It ended alike when all had confirmed, after 10 s, when a scheduler itself lacked the change, and when a home fell silent.

**Fix.** `HomeRollout` says who is behind. `unpublish`, `purge` and `set` name those schedulers, and exit with 1. A home that falls silent is reported too, but does not fail
the command, as a silent server does not: in a fleet, some home has always just been switched off.

**Left.** `publish` waits in the same way and does not report. A home looks an unknown name up at once, and may finish a replaced edition anyway.

**Tests.** `InForceTest.anUnpublishFailsAndNamesASchedulerWhoseHomesHaveNotHeard` and `anUnpublishTellsOfHomesThatFellSilentBeforeTheyConfirmed`.
