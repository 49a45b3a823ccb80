# A package without keys was published as a mixture

**Found by** a model tester of the known suspicions.

**How it showed.** A package was replaced while it was read. The title had the old playlist over ten of fifteen new segments. With the same sizes and samples, it had eight old segments and two new ones.

**Cause.** The manifests were read again only for their keys. And a file with a new ETag was compared with its first whole reading, which was already the new one.

**Fix.** `SecondReading` always reads the manifests again, and compares durations, ranges, codecs and picture sizes. `FirstLook.checkVersions` refuses a file whose version moved before its bytes were first read. Servers that each have their own versions would all be refused by that. So it does not apply once any file's version has changed twice, and eight more looks give them the chance.

**Test.** `SourceBytesTest.aPackageWithoutKeysWhoseManifestsFollowItsSegmentsIsRefused` and `aFileThatIsReplacedUnreadIsRefusedThoughItsSizeAndSampleStay`, seen to fail first.

**Cost.** One more request for each manifest. A source with other ads in each session needs `--source-varies`, and a package that is copied over itself during `publish` has to be published again.
