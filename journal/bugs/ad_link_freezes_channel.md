# An ad's link froze a channel

**Found by** a model tester of the fixes to publishing.

**How it showed.** A public channel in a folder named by a hash stood still while its window had a relative link.

**Cause.** The fix of `token_in_key_uri` refused a playlist for any link whose path may hold a token.

**Fix.** A link that playing does not need is left out, with a notice, live and on demand.

**Test.** `SourceSecretsTest.aLiveLinkBelowAHashIsLeftOutAndTheChannelGoesOn`.

**Cost.** Such ads need `--public-urls`. A key below such a folder is still refused, so one that first appears in mid-stream holds the channel, with a notice that names the option.
