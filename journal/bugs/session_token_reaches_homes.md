# Tokens that the source gave, short ones, and those in side files reached homes (K52)

**Found by** a model tester of the sources.

**How it showed.** A home read a token that opened the source: that of the segments' URIs in a cue's id, and the operator's in a file of chapters.

**Cause.** `SourceTokens` knew only manifests' URLs, present cookies and long values, and only manifests were searched.

**Fix.** `KnownTokens` also keeps a sample of a private manifest's URLs, replaced cookies, and whatever has been found once. Fetched files of text are searched too, and so is text that was escaped twice.
A value of 4 characters or more counts in names, ids, cues and links. If neither its name nor its length says what it is, `TokenTrials` asks the source, but only once it has been found in such a place: it is a credential if a stranger gets 401 or 403 without it, and not with it.

**Rejected.** Judging by looks takes `1080p60` for a token, and misses `opensesame`. Leaving out only the one parameter makes a credential of `lang=french` wherever a signature covers it. Searching whole lines for short values finds them in sequence numbers.

**Failed try.** The first version trusted loose names for short values, and refused `?passthrough=audio` beside a group called `audio`, even with `--public-urls` (`aWordIsNoCredentialForANameThatOnlyLooksLikeOne`).

**Test.** `SourceSecretsTest.norDoesAShortOneOrOneThatTheSourceGave`, `aFileOfTextThatRepeatsACredentialIsRefused` and `aCookieStaysACredentialOnceItIsReplaced`, seen to fail first.

**Cost.** Up to two requests for each doubtful value that is repeated. A package whose chapters or subtitles have a credential is refused; live, such a segment is a gap.

**Still open.** A source that answers 404 without an unnamed token looks like one that needs an id, [unless nobody could guess it](token_behind_404_reaches_homes.md). A secret folder that looks like a word, a value under 4 characters, and metadata inside sound or video are not searched.
