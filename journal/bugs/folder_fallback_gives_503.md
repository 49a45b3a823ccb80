# `/NAME/` did not fall back if the fallback named a folder

**Found by** a model tester of players and boxes.

**How it showed.** With no scheduler, `/NAME/` got 503, while `/NAME/i.m3u8` was redirected.

**Cause.** The top manifest's name is only in the index, which needs a scheduler.

**Fix.** `set --fallback` reads each title's index from the origins, and completes the folder. Putting the name in the catalogue would change the log's entries, and every page.

**Test.** `PilotTest.aStableShareOfHomesTakesPart...`, seen to fail first.

**Cost.** The command reads one index for each title. A folder that was set earlier, or while no origin answered, has to be set again. So has one whose title gets another top manifest, as with a fallback that names it.
