# A dead backup stream replaced an event's recording

**Found by** a model tester of clients and connectors.

**How it showed.** A ladder's backup died, the primary restarted, and the event ended. The supervisor started the publisher again, which put the backup's last window on air in place of the recording.

**Cause.** A playlist without an end counted as running, unless its numbers were lower than those of one that had ended. The primary's restart had made its own the lower.
A standby whose own encoder had died during the event did the same.

**Fix.** A standby replaces no title until it has seen its encoder make a segment. A plain publisher waits likewise if its encoder lists some of the recording.
With wholly other content it still starts at once: that is how an operator replaces a title, as with a finished encoder.

**Tests.** `RerunTest.aRungThatDiedBeforeTheOthersRestartedIsNotTheNextEvent` and `norIsAnotherEncoderThatDiedWithoutAnEnd`, both seen to fail first.

**Cost.** With segments of over 5 s, a standby starts the next event up to one segment later. An MPD whose segments only the clock lists counts as running.

A second model tester showed [three triggers that this left](dead_encoder_still_replaces_recording.md).
