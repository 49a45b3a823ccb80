# A source's token reached homes in a PlayReady header, or in subtitles inside MP4

**Found by** a model tester of clients and connectors.

**How it showed.** `publish URL?token=T` exited with 0, and the gateway served T in a licence's URL, or in an image's link in TTML.

**Cause.** Only base64 of UTF-8 was looked for, and PlayReady's is of UTF-16. And only files of plain text were searched.

**Fix.** Both encodings are among a credential's spellings, and a fragment whose first sample is TTML or WebVTT is searched as subtitles.

**Not chosen.** Searching all sound and video, where a short value stands by chance.

**Test.** `SourceSecretsTest.soIsAPlayReadyHeader` and `soAreSubtitlesInMp4`, seen to fail first.

**Cost.** Each fetched segment's first 64 KiB are scanned once more. That was not timed.
