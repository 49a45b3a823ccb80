# Tokens reached homes in forms that the filter missed

**Found by** a model tester of the fixes to publishing.

**How it showed.** They stood in a variable that held a whole query or a folder, in `licenseUrl`, in `bitstreamSwitching` and `index`, and in `EXT-X-PREFETCH`.

**Cause.** Tokens were gathered from unexpanded URIs, an empty `laurl` hid its attribute, and the others were not looked at.

**Fix.** URIs are expanded first, `licenseUrl` is a licence's link, and the others are left out if they may be signed.

**Test.** `SourceSecretsTest.aVariableDoesNotHideAToken` and `aLicenceUrlKeepsAWordAndIsRefusedWithATokenLiveToo`. `EXT-X-PREFETCH` has none.

**Cost.** None. A token in a tag or attribute that is no known link still passes.
