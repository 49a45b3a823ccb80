# Running a live publisher again replaced the recording with a part of it

**Found by** a tester of the origins, on real processes.

**How it showed.** An event's encoder had restarted, and the publisher exited with 1 for want of a second copy. Run again, as its message
advises, it exited with 0 and left 26 of the recording's 43 segments listed.

**Cause.** After sending the spool, `LiveStart` took any ended channel as leave to begin a new programme from the encoder's playlist.

**Fix.** If both the channel and the encoder have ended, the encoder's segments are compared with the lengths and checksums in the last
index (`Recording`). While they only repeat it, nothing is listed, and after `--end-after-s` the run goes on to wait for second copies.
Any other segment, or an encoder that returns, starts a new programme as before. The spool does not decide this, since the next
event may find one left over. Such a rerun reads the encoder's files once, and uploads none.

**Left.** An encoder that lists a segment which the recording never had, such as a gap that was filled later, still replaces it.

**Test.** `RerunTest`.
