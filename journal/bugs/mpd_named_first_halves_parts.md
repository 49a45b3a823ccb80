# With the MPD named first, every second segment had no parts

**Found by** a model tester of parts and the library.

**How it showed.** Half of a playlist's segments came whole, and their hints got 404.

**Cause.** The first manifest to offer parts led them for good. The playlist took each segment first, so the MPD's lead was behind already.

**Fix.** A playlist always leads. Only its players mind how parts are cut.

**Cost.** None.

**Test.** `LivePartsTest.aPlaylistLeadsThoughTheMpdCameFirst`.
