# `liveOrder` omitted an ad that was aired again

**Found by** a model tester of parts and the library.

**How it showed.** With one ad in two breaks under the same URLs, the library listed only the second break.

**Cause.** An index has one piece for each byte of a name. The second airing's replaced the first's, whose key nothing then named. A slate that several rungs share lost all tracks but one in the same way.

**Fix.** Bytes that get a second place get a new version of their name. Listing the playlist's entries instead would give one key twice, and an application finds its place by its last key.

**Cost.** Later airings' URIs have `?hearthcast-version=N`. `OpenTitles.isReused` passes over versions with the same checksums, so they still go to the fallback. Recordings that are stored already stay as they are.

**Test.** `LiveOrderTest.anAdThatIsAiredAgainIsListedEachTime`. `LiveTest.anEncoderThatRestartsOnTheSamePicturesIsSplicedOn` now expects the versions.
