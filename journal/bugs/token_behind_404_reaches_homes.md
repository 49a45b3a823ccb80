# A token reached homes if its source answered 404 without it (K52)

**Found by** reading, as what [an earlier fix](session_token_reaches_homes.md) had left.

**How it showed.** A source put `s=TOKEN` in its segments' URLs and in a cue's id, and hid its files from callers without it. Homes got the cue.

**Cause.** `TokenTrials` took only 401 and 403 for a denial, since a source also says 404 when an id is missing.

**Fix.** A value that looks random counts too, if a stranger gets the file with it and not without. Whether its source calls it an id or a token, it is then all that keeps strangers out.

**Not chosen.** Counting any long value would refuse `seg.php?rep=$RepresentationID$` with an id such as `video_avc1_1080p`.

**Test.** `SourceSecretsTest.norDoesALongOneWithoutWhichTheSourceHidesItsFiles`, seen to fail first.

**Cost.** A private package whose random id is both in its queries and in a period's name is refused, until `--public-urls` says that it is no secret.

**Left.** `s=sesame` and `channel=sports` get the same answers, and `/sesame/` is a folder like any other. `norDoesAShortOneWithoutWhichTheSourceHidesItsFiles` is expected to fail.
