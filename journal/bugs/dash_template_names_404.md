# A local MPD's segments were 404 if its template had `#`, `?` or a backslash

**Found by** a model tester of titles and origins.

**How it showed.** `publish` exited with 0, and only the initialisation segment played. `%25` and `%2F` in a file's name did the same.

**Cause.** A name is taken literally only if that file exists, and the template was looked up with a stand-in for its number.

**Fix.** The served template is the first reading, as a URI or as a file's name, that leads to the first segment's real file. If none does, the package is refused.
The stand-in is also chosen so that the template does not contain it, as one with `~1~` did.

**Test.** `TemplatesTest.aLocalOneMayNameItsFilesUnescaped`, seen to fail first.
