# A dropped connection made a token pass for a harmless word

**Found by** a model tester of the fixes, from reading.

**How it showed.** The source answered 403 without `t=opensesame`, and then dropped the connections that asked with it. Once it answered again, the word was remembered as not demanded, and reached homes.

**Cause.** `WebFolder.demands` took a failure of either request for a source that hangs up on the URL without the word.

**Fix.** Only the first request's failure means that. The second's is a source that cannot be reached, and nothing is remembered.

**Test.** `SourceSecretsTest.aConnectionThatDropsAfterADenialDoesNotMakeAWordHarmless`, seen to fail first.

**Cost.** That `publish` fails, and has to be repeated.
