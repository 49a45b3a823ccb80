# A long range ends in a dropped connection (open)

**Found by** the manual, which knew it, and shown by a model tester of players and boxes.

**How it shows.** A player asks for `bytes=0-` of a file of many segments, and supply ends on the way. The 206 stops short of its length.

**Cause.** HTTP has no way to refuse once the head is sent, and a box cannot verify a whole film before it answers.

**Tried.** A 206 for only the part that is verified, which RFC 9110 allows. Against a small server that answered so, ffmpeg 5.1.9 played 16 s of a 60 s file, logged `Stream ends prematurely` and exited with 0; it never asked for the rest. With the whole range it played all 60 s. That would cut short every healthy play of such a file, so it was not built. Browsers were not tried.

**What holds.** Every byte sent is verified, and the player can tell from `Content-Length` that the answer is cut.
