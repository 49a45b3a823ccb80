# Hiding tokens broke an ad's XML, and renamed ordinary files

**Found by** a model tester of the fixes to live channels and publishing. The fix of [token_in_unknown_place](token_in_unknown_place.md) brought both in.

**How it showed.** An MPD event held VAST with `<![CDATA[/b?token=1]]>`, and players got it without the `]]`. Where the token came first, `&amp;n=1` became `?amp;n=1`.
Unified Streaming's `jam-session-video=400000-1.ts` was renamed, and so lost the fallback.

**Cause.** A query was taken to run up to the `>`, and to be split by bare ampersands. `session-video=` passed for a token's name with a suffix, like `session-id=`.

**Fix.** A query ends before `]]>`, and one that is written with `&amp;` throughout is split there. A track's type and rate are no suffix.

**Tests.** `SourceSecretsTest.aDocumentInAnEventStaysWhole...` and `aTrackAndItsRateAfterAFilmsNameAreNoToken`, seen to fail first.

**Cost.** A title that was published under the changed names gets a new edition when it is next published.
