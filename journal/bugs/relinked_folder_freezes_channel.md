# A channel stood still when the link to its folder was moved

**Found by** a model tester of sources.

**How it showed.** An encoder restarted in a new folder, and moved the link `current` to it. No segment came, and no notice.

**Cause.** The folder was resolved once.

**Fix.** A live folder is resolved at each read. One on demand still is not, so that a package is not mixed with the next.

**Test.** `PackageFilesTest.aLiveFolderIsWhereItsLinkLeadsNowAndAnotherWhereItLedAtFirst`, seen to fail first.
