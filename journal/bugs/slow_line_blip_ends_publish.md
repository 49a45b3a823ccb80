# A short break ended a publish on a slow line

**Found by** a model tester of titles and publishing.

**How it showed.** After two minutes of steady progress at 2 Mbps, a cut of 3 s made `publish` exit 1.

**Cause.** Patience ran from the last whole batch, and none had finished.

**Fix.** `Headway` counts each slice that takes an upload further than before. Counting every slice would wait for ever on a full origin, which takes all but the last.

**Test.** `HeadwayTest`.
