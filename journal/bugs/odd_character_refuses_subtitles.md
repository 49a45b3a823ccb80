# Subtitles with a control character were refused

**Found by** a model that read the code against the standards.

**How it showed.** A cue with an escape character, or with U+FFFD in a short file of whole blocks, made its segment count as garbled.

**Cause.** A file was tested for being text before its format was looked for.

**Fix.** One that begins with WebVTT's header or a cue's times is subtitles, whatever follows.

**Test.** `FormatTest.aCueMayHaveAnyCharacterWhateverItsFilesSize`, seen to fail first.
