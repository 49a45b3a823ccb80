# A long fraction in a duration missed the live edge

**Found by** a model tester of the known suspicions.

**How it showed.** With `duration="2.005333333"`, counted from 1970, the publisher asked for segments five minutes ahead.

**Cause.** The duration was rounded to a microsecond, and the error added up over 897 million segments.

**Fix.** Each segment's time is worked out from the exact decimal, and only then rounded.

**Test.** `MpdTimeTest.aFractionInTheDurationDoesNotAddUp`, seen to fail first.
