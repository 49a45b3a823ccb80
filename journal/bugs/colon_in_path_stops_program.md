# The program did not start below a folder with a colon in its name

**Found by** a model tester of the known suspects. It is part of K78.

**How it showed.** "Could not find or load main class", with no word of the reason.

**Cause.** Java splits its class path, its library path and the name of a class archive at colons, and has no way to escape one.

**Fix.** The launcher refuses such a folder with status 2, and names the colon. Relative paths would need another working directory than the user's, which would change what every argument means.

**Test.** `ReleaseTest.aFolderThatJavaCannotRunFromIsRefusedByName`.
