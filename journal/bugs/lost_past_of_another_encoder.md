# A lost past stayed listed, though the encoder had its own

**Problem.** `WholeEventTest` (HLS, seed 3) got 503 for an event's first segment, once, on an overloaded host. A second encoder had taken over, and then every origin lost its disk.
The publisher leapt, found that its encoder continued the last segment, and kept the playlist. Mending sends only the same bytes, so the first encoder's 162 segments stayed listed and lost.

**Why it mostly passed.** The test had read those segments a round earlier, and the gateway keeps what it fetched for 30 s. Without that cache it failed at once.
The first guesses were wrong: an older index at the gateway, and the sealed past.

**Fix.** After a leap over a lost window, an encoder that lacks the oldest segment, and lists as long a past of its own, counts as another. Its past then replaces the lost one, as it did when a standby on it took over.
A shorter past does not, since an earlier edition's keepers may still have what it lacks. `LostPastTest` shows it without a cache.
