# A right key was called wrong for subtitles that are not ASCII

**Found by** a model tester of the standards.

**How it showed.** A film with encrypted Russian WebVTT was refused: its key did "not decrypt s4.vtt".

**Cause.** A short segment was judged with its padding on, which counts as control characters. The other proof wanted the last block to be UTF-8 by itself, but a block may begin inside a character.

**Fix.** `Aes128.fits` takes the padding off first.

**Test.** `FormatTest.aKeyFitsSubtitlesOfAnyLengthAndScript`, seen to fail first.
