# In-place links all took the token that had worked last

**Found by** a model tester of titles, from reading, and shown by one of clients and publishing.

**How it showed.** A film needed the top URL's query, and its ad refused it. `publish --in-place` read both and exited with 0, and origins were denied one or the other.

**Cause.** `WebFolder` remembered one form for the whole package.

**Fix.** On demand it remembers the form that each file accepted. A link is also made only once its file has been read, so a URL that was renewed meanwhile is not stored expired.

**Test.** `InPlaceLinksTest`, seen to fail first.
