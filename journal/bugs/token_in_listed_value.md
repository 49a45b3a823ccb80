# The publisher's token reached homes in a listed value

**Found by** a model tester of the known suspicions.

**How it showed.** A source repeated the token in a key server's path, a cue's id or a rendition's name, and a home read it.

**Cause.** The names of tags and attributes were checked, and never their values.

**Fix.** `SourceTokens` knows the headers, cookies and parameters that the package is fetched with, also escaped, in hex and in base64. Each playlist's lines and each MPD's elements are searched for them, and on demand the finished manifests are too. A cue or event is left out, so that one ad does not stop a channel. Anything else is refused.

**Test.** `SourceSecretsTest.aCredentialThatTheSourceRepeatsReachesNoHome`, seen to fail first. It crosses seven ways to give a token with seven places, live and on demand.

**Not done.** Replacing the value would publish more packages, but a value that is also a key id would then break playing in silence.

**Cost.** A private source that repeats a long, harmless parameter needs `--public-urls`.

**Later.** [Short values count too](session_token_reaches_homes.md).
