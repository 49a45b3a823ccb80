# Naming the MPD before the playlist cut off the HLS past

**Found by** a model tester of sources.

**How it showed.** The playlist lacked its first 264 segments, with no notice.

**Cause.** Room below a track's first segment was left only if a playlist had asked before the track began. A rung with a shorter window did the same as the MPD, and a past of under a minute was cut to the MPD's too.

**Fix.** A track begins at the encoder's number, or at 50,000 if that is less, and `leaveRoom` is gone. Whatever a playlist lists before its first segment on the track is owed. What has no room even so goes on the asset track.

**Tests.** `LongPastTest.anMpdThatIsNamedFirstCutsNothingOff` and `norDoesARungWithAShorterWindow`.

**Cost.** The library's sequence numbers of a live track may start above 16.

**The case** counts gaps, which an unread past no longer has. An adapted copy keeps that check, and also demands the right bytes of all the first 300 segments, each within 20 s of the one before. In one run each, it broke on 0.5.0 and held at ccaf7ef0.
