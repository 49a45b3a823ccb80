# Messages passed for ciphertext, or vouched for each other (K28)

**Found by** reading what `odd_error_is_video` and `first_live_segment_is_a_message` had left.

**How it showed.** Under a key that stays at its server, any answer of whole blocks that was not UTF-8 was signed. So were a live rendition's first answers, if they were messages with a NUL and differed.

**Cause.** Without the key, only a file's first bytes were judged; and any other answer counted as a witness.

**Fix.** `SealedSizes` refuses a small file beside real segments if it is too short for any container, has no control character, or fits no whole packets where four other sizes and all the rest do. A first segment that is little else than words has no witness.

**Failed try.** Making such words a format of their own refused them while they were fetched, which turned a gap at the start into a wait.

**Test.** `MessagesTest`, seen to fail first.

**Still open.** A message that is compressed without a header, or is longer than 4 KiB and not text, can have a size that a segment may have. Without the key, nothing tells the two apart.
