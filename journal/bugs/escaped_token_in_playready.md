# A token with escapes reached homes inside base64

**Found by** a model tester of fixes to publishing, by reading.

**How it showed.** `token=open%2Bsesame%3D` stood as written in a PlayReady header, and the package was published.

**Cause.** [Only the decoded value](token_in_playready_and_mp4_subtitles.md) was looked for in hex and base64.

**Fix.** The written one is too.

**Test.** `SourceSecretsTest.soIsAPlayReadyHeader`, seen to fail first.

**Cost.** None was measured.
