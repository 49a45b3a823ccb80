# Running a live publisher again replaced the recording with a part of it

**Found by** a tester of the origins, on real processes.

**How it showed.** An event's encoder had restarted, and the publisher exited with 1 for want of a second copy. Run again, as its message
advises, it exited with 0 and left 26 of the recording's 43 segments listed.

**Cause.** After sending the spool, `LiveStart` took any ended channel as leave to begin a new programme from the encoder's playlist.

**Fix.** If both the channel and the encoder have ended, the encoder's segments are compared with the lengths and checksums in the last
index (`Recording`). While they only repeat it, nothing is listed, and after `--end-after-s` the run goes on to wait for second copies.
Any other segment, or an encoder that returns, starts a new programme as before. The spool does not decide this, since the next
event may find one left over. Such a rerun reads the encoder's files once, and uploads none.

**Three more triggers** were fixed later.

| Trigger | Fix |
|---|---|
| The encoder lists a segment that the recording never had, such as one that was a gap | It is also the same event if the encoder has the top rung's last segment. So a finished encoder is now read to its end before anything is decided. |
| No origin in reach has the end | While a keeper is silent, a finished encoder neither leaps nor begins a programme. `publish` exits with 1, and says why. |
| The publisher died over ten minutes ago, and the encoder has finished since | If it is the same event, the programme is carried on to its end. |

That last fix first leapt where the numbers could not go on, and so dropped the event's start; a model tester found it. An abandoned event now becomes a new programme then, and any leap onto a finished encoder lists all of its playlist.

**Test.** `RerunTest`.
