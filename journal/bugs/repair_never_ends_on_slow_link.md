# Repair could never finish over a slow link

**Found by** a model tester of origins, the cap and sites, from reading.

**How it showed.** By the sums, below about 11 Mbps every call timed out and began again.

**Cause.** An answer with copies has 8 MiB or more, four go at once, and each had 25 s in all.

**Fix.** Such a call goes on while bytes arrive, for up to 13 minutes. Smaller answers would not do, since one segment may have 32 MiB.

**What is left.** A link whose queue delays a probe by 2 s still ends the call.

**Test.** `SecondCopiesTest.aCopyThatKeepsArrivingOutlastsTheTimeoutOfACall`.
