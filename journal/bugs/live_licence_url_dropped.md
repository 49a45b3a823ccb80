# A live MPD lost its licence URL

**Found by** a model tester of the fixes to publishing.

**How it showed.** With `?channel=sportone` in the MPD's and the licence's URL, the channel went on air without the latter.

**Cause.** The word passed for a token, and live, `MpdLinks` left out any element that was refused.

**Fix.** A plain word is no token unless its parameter's name says so. A licence's refusal ends the reading, and a stripped parameter gets a notice.

**Test.** `SourceSecretsTest.aLicenceUrlKeepsAWordAndIsRefusedWithATokenLiveToo`.

**Cost.** A token that is a plain word, under an innocent name, is not recognised.
