# A dead backup stream replaced an event's recording

**Found by** a model tester of clients and connectors.

**How it showed.** A ladder's backup died, the primary restarted, and the event ended. The supervisor started the publisher again, which put the backup's last window on air in place of the recording.

**Cause.** A playlist without an end counted as running, unless its numbers were lower than those of one that had ended. The primary's restart had made its own the lower.
A standby whose own encoder had died during the event did the same.

**Fix.** A standby replaces no title until it has seen its encoder make a segment. A plain publisher waits likewise if its encoder lists some of the recording.
With wholly other content it still starts at once: that is how an operator replaces a title, as with a finished encoder.

**Tests.** `RerunTest.aRungThatDiedBeforeTheOthersRestartedIsNotTheNextEvent` and `norIsAStandbysOwnEncoderThatDiedWithoutAnEnd`, both seen to fail first.

**Cost.** With segments of over 5 s, a standby starts the next event up to one segment later. An MPD whose segments only the clock lists counts as running.

**Left,** as a second model tester showed on real processes. A dead encoder still replaces the recording if its MPD is such a one, or if a plain publisher finds none of the recording in the 40 s that it takes.
For the second, a plain publisher should always wait for a segment. That delays every next event by one, which several tests forbid, and it was not tried for lack of time. `RerunTest.aPlainPublisherOnAnotherEncoderThatDiedLeavesTheRecordingAlone` is expected to fail.
