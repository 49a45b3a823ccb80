# An ad in a long past changed its URI once it was read

**Found by** random broadcasts.

**How it showed.** `moments=32 event=1 ads=7 start@62900`.

**Cause.** Each airing gets its own version as it is placed, and a promise has none.

**Fix.** A promised file that the listing has more than once gets a name of its own, as namesakes did. An MPD's late airings get their own keys, and one on the asset track no longer gives way to the next.

**Cost.** A fallback does not have those names.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.
