# Players that were reading lost their segments

**Found by** a model tester of players and boxes.

**How it showed.** Four players read 60 MB from a box with 1 GB, and 270 MB came from central.

**Cause.** `FileSender` added up all the time spent sending, and gave a segment up after 0.5 s in all if anyone waited for room. It then waited itself, so they took turns.
With room to spare it gave one up after a minute, and a live one could not be fetched again.

**Fix.** A segment is given up only after 0.5 s in which the player took nothing, and only if the room is wanted.

**Test.** `FileSenderTest`, seen to fail first. Its first form passed on the old code, since the sender took the room again before its rival woke.

**Cost.** A further request now waits for a slow reader's room, and may get 503.
