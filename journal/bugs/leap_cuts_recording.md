# A leap took an event's start from its recording for good (K4, K69)

**Found** by reading. A model that read the verdicts saw that "impossible" held only for the running playlist.

**How it showed.** Every origin crashed after a standby had died or taken over. The event ended with only what followed the leap. Even a rerun left it so while the dropped files were still kept for late players, since `Recording` counted those as part of it.

**Fix.** The index notes a leap. If the finished encoder lists more than players have, `Remake` sends all of that as a new programme. It is listed only when it is whole, has every segment of the recording, and the name still leads to that recording.
A rerun now compares with what the playlists list.

**Not chosen,** by argument.

- Putting the past back into the last playlist lowers its media sequence under players that are still watching.
- Starting a plain publisher at the end lists the new edition after its first 32 MB, so a crash or the next event would leave less than before.
- Joining the kept editions needs no upload, and would also cover an encoder that has restarted. It needs a second, hidden window in every index and at every takeover.

**Tests.** `HandoverTest.anEventThatLeaptHasItsStartAgainOnceItHasEnded` and `aRerunGivesBackTheStart...` were seen to fail first. `aRecordingStaysUnlessAllOfItCanBeMadeAgain` guards the fix, and `CrashedEventTest` runs it on real origins.

**Cost.** The event is uploaded and stored a second time before the publisher exits. If the cluster fails that for a minute, it says so and leaves the recording.

**Left.** The running playlist; an encoder that no longer lists the start; a leap by an earlier release.

**Two holes in the fix,** found by a model tester. A rerun after a publisher died in a remake was refused, since the other encoder's dropped segments still counted. And a remake gave up before a dead rung of long segments counted as dead.
`HandoverTest.aRerunFinishesARemakeWhosePublisherDied` and `aRemakeOutwaitsADeadRungOfLongSegments` were seen to fail first.
