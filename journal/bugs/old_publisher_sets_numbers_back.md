# A restarted publisher of 0.4.0 set a playlist's numbers back

**Found by** a model tester of earlier suspicions.

**How it showed.** A player had number 12, found 0 to 5 at the same URL, and stood still.

**Cause.** All such editions had programme 0, so gateways took them for one.

**Fix.** Control gives each a programme of its own, unless it is a takeover. The player is told that its programme was replaced, and starts again from the top. Carrying the numbers on would need the renumbering back in every gateway, only for that release.

**Test.** `ControlServerTest.aPublisherThatNamesNoProgrammeBeginsAnotherUnlessItTakesOver`. The script that showed the bug demands that numbers carry on, which they still do not.

**Cost.** Until publishers are upgraded, their players must reload after such a restart.
