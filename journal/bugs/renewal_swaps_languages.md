# Renewed tokens swapped two languages

**Found by** a model tester of clients and publishing.

**How it showed.** A token expired, the top playlist came back in another order, and French was signed as English.

**Cause.** `Renewal` paired old and new URLs by their place in one list of all renditions.

**Fix.** It pairs them within each playlist or representation. `Variants` knows a playlist again by what the top one says of it, as for live. Matching by path would fail where the token is in the path, or the language in the query.

**Test.** `SourceBytesTest.renewedUrlsStayWithTheirLanguageWhenTheTopPlaylistChangesItsOrder`.

**Cost.** None.
