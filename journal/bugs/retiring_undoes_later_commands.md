# retiring_undoes_later_commands

**Found by** a model tester of control's fixes.

**How it showed.** While `apply` checked copies to retire an origin, which can now take hours, the operator replaced the enrolment token and applied a lower cap from another folder. When it ended, it undid both.

**Cause.** It committed its whole spec if only the origins and titles were unchanged, and rewrote `join.json` as that was at its start.

**Fix.** The retirement is refused if the cap or any server has changed, by the command and again as control applies it. `apply` and `rotate-keys` read `join.json` again before they rewrite it.

**Tests.** `OnlyCopiesTest.aCapThatIsAppliedWhileCopiesAreCheckedStays`, and `ClusterDirTest.aLongCommandRewritesTheJoinFileWithTheTokenThatItHasNow` for the new call. Only the script shows that the commands use it.
