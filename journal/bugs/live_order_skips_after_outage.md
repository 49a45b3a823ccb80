# An application on `liveOrder` crossed a hole that was filled later

**Found by** a model tester of parts and the library, and before that the recorder (N9).

**How it showed.** After a leap, an application skipped eleven segments that the gateway gave. One that played a late start from its beginning would have crossed the unread middle too.

**Cause.** `LiveOrder` listed only keys that existed, and read neither the note of a playlist's promises nor that of an MPD's owed time.

**Fix.** A playlist's promised segments are listed under the keys that are reserved for them. An MPD reserves none, so the list keeps to one side of its hole. See [the options](../holes-in-the-library.md).

**Cost.** A listed key can be refused until its segment is read. While a past is owed, each call reads the manifest and its pages.

**Test.** `LongPastTest.theLibraryListsItUnderTheKeyThatItWillGet` and `MissedPastTest.anApplicationWaitsForThatUnlessItHasJustTunedIn`. The random broadcasts' follower now waits at a key that is promised; at the end an absent key is still a breach.
