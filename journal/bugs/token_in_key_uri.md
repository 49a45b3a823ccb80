# The publisher's token reached homes in links

**Found by** a model tester of titles and origins.

**How it showed.** Every home got `URI="http://source/keys/1?token=..."`, which opened the key and all segments at the source. A local playlist kept the variable that signed its remote segments.

**Cause.** `Locator.outside` kept a link's query, and spent definitions were dropped only from fetched playlists.

**Fix.** Every link of a playlist or MPD leaves through `WaysOut`. A parameter is a token if its name says so, or its value is in the queries with which the package is fetched. Ads, clocks and steering lose it. A key or licence server would then deny players, so the package is refused, and the message names `--copy-keys`, `--leave-keys` and `--public-urls`. So is a link with a token in its path. Asking the key server whether it needs the token was not built: it may count or bill requests. A gap's URI on a barred host leaked too, and gets a made-up name.

**Test.** `SourceSecretsTest.aKeyServersUrlWithATokenIsRefusedUntilTheOperatorChooses`, `otherLinksLoseTheirTokens`, `aLocalPlaylistKeepsNoVariableThatSignedItsSegments` and `aKeyBelowATokensFolderIsRefused`.

**Cost.** Such packages and channels need one of the options. A token of under six characters or of up to nine digits, under a name that does not betray it, is not recognised. With `--allow-host`, a local playlist loses its spent definitions, which makes one new edition.
