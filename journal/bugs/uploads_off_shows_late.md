# The demo showed central 41 s after uploads were switched off

**Found by** a model tester of the screens. The manual said about 20 s.

**Cause.** The manual. Repeated, it took 43 s, and the origin sent its first byte at the same moment as the table said so. From 3 s after the command, no box sent a byte. The box reads 32 s ahead and the player 10 s, so the rest of the one-minute sample was already in the home, from peers, and the table was true.

**Not done.** Throwing verified segments away would meet the 20 s, by sending every home to central at once, just when central is all there is.

**Fix.** The demo's page of the manual says what is read ahead. The command's promise, that boxes stop within about 20 s, is unchanged.
