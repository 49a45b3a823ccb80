# `publish` stalled on requests that it had made up

**Found by** a model tester of the sources.

**How it showed.** A public source answered 500 without a parameter. Ten segments were not published in a minute.

**Cause.** `ChoosingQueries` leaves each parameter out, and retried that for 8 s a file, as if the source were down.

**Fix.** Such a request gets one try, and one more once the listed URL has answered, so an outage is still waited out. After three failures, the parameter is no longer tried in that manifest.

**Test.** `SourceBytesTest.aScriptThatFailsWithoutAParameterIsSoonLeftInPeace`, seen to fail first. `oneFailureDoesNotHideThatAQueryChooses` guards the other side.

**Cost.** If both tries fail by chance, that file keeps its path though its query may choose it. On demand that took six failures.
