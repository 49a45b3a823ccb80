# A rung that ended in gaps vanished from its recording

**Found by** random broadcasts.

**How it showed.** `moments=21 event=1 start@33700 blackout@35400+5900 kill@40100`. The top playlist was empty.

**Cause.** Only unsealed segments were looked at for content. With the usual sizes that takes 32 gaps at the end of a long event.

**Fix.** The window remembers that it has sealed content.

**Cost.** None.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.
