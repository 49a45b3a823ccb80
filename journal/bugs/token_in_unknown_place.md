# A token in a place that the publisher did not know reached homes

**Found by** the reading behind [token_in_key_uri](token_in_key_uri.md), and by a model tester of clients and publishing.

**How it showed.** A token in a vendor's own tag, a comment or a file's own name passed into the index that every home gets. The top URL's token was also sent to a mirror on another allowed host.

**Cause.** `WaysOut` knew links by their tags and attributes, and `WebNames` looked only at folders. `Mirrors` kept a URL's whole query, with what `WebFolder` had added for the top's own site.

**Fix.** Every comment and tag that is passed through, and every attribute and text of an MPD, loses the token parameters of its URLs. The few values that are surely tokens are also replaced wherever they stand, and a file that has one in its name is renamed.
Those are values under a token's name, and irregular ones in the manifest's own URL. Nothing is refused for this but a key whose path has one.
Refusing any manifest that repeats a value of its queries, as this entry first planned, would have refused ordinary packages: a segment's query often names the ad or format that a tag names too.
A source's session now lists the queries that the publisher adds, so that origins keep them from other sites as well.

**Tests.** In `SourceSecretsTest`, all seen to fail first: `aTokenInAnUnknownTagIsHidden`, `otherLinesLoseTheTokenAndNothingElse`, `anMpdLosesTheToken...`, `aFileWithATokenInItsName...` and `theTopUrlsTokenGoesToNoOtherHostsMirror`.

**Cost.** An irregular id in the top URL's query is hidden too, with a notice, unless `--public-urls` is given. A mirror that wants the same token is no longer read. A title that was put in place earlier keeps its old session until it is published again.

**Left.** A token that is a plain word, or stands only in a file's name: see [word_token_reaches_homes](word_token_reaches_homes.md).
