# A segment that had just left the window got 404 after an origin's absence

**Found by** a model, by reading. Random broadcasts showed it.

**How it showed.** A paused player came back within two minutes, and the origin had returned too.

**Cause.** An audit takes out of reach for lost, and a lost file was forgotten as soon as no playlist listed it. Boxes were also never asked for a joined MPD's past, whose names the encoder does not know.

**Fix.** Such a file stays for its usual time, unless the stream ends. Boxes are asked by key, whatever the name.

**Cost.** For up to two minutes, an index lists a file that may really be lost.

**Test.** `LiveFilesTest.aFileThatSeemsLostStaysItsTimeAfterItsPlaylist` and `boxesAreAskedForAFileThatOnlyAnMpdNames`.
