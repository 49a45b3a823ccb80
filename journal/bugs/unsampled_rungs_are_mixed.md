# An automatic stream mixed in segments that nobody had compared (K38)

**Found by** reading the manual, and shown by a model tester of suspects.

**How it showed.** A lower rung had a key frame in every second segment, which the three samples all were. mpv's decoder failed on another.

**Cause.** The publisher compared samples, and only their pictures' times and the format of MPEG-TS sound.

**Fix.** It compares every segment, live ones of a long window's past too. Sound must start at the same time and have the same format, and pictures the same kind of profile.
The top rung's `CODECS` and languages must cover every lower rung's (`Declared`), since the stream is declared as that one is. A lower rung of byte ranges was replaced at the second URL and then never given, so that ladder stays too. [The decision](../one-verdict-for-a-ladder.md).

**Cost.** A fetched ladder that fits takes one more request of 128 KiB for each segment, and a second of up to 2 MiB where sound begins later than that.
A title of 0.5.0 keeps its verdict until it is published again.

**Tests.** `RandomLaddersTest`, of whose 88 seeds 71 failed before; `AutoStreamTest.aLowerRungOfByteRangesKeepsItsLadder` and `aLanguageThatOnlyALowerRungIsPlayedWithIsNotLost`.
