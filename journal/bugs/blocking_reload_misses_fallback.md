# A low-latency player reached the fallback 18 s late

**Found by** a model tester of parts and the library.

**How it showed.** With every scheduler dead, two blocking reloads were held for 6 s each and got the old playlist.

**Cause.** A held reload's index is sought on another thread, which swallowed the verdict that the home is cut off.

**Fix.** That verdict ends the hold, and the reload goes where a plain one would.

**Cost.** None.

**Test.** `LowLatencyHlsTest.aHeldReloadGoesToTheFallbackOnceTheHomeIsCutOff`.
