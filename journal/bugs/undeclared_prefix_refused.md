# An MPD with an undeclared prefix was refused

**Found by** a model tester of what surrounds the programs.

**How it showed.** `cenc:default_KID` without `xmlns:cenc` was read, and `publish` then exited with 2 and a Java exception's text.

**Cause.** The parser ignores namespaces, as players do, but the JDK's writer does not.

**Fix.** Such a prefix is declared where it is first used, with its usual namespace if it has one.

**Cost.** One more walk over an MPD each time that it is written, which the gateway does for a live one.

**Test.** `DomTest`, seen to fail first.
