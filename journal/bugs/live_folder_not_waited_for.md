# A live publisher did not wait for its encoder's folder

**Found by** a model tester of live channels, from reading.

**How it showed.** Started before the encoder had made its folder, `publish --live` said "no such file" at once, even with `--standby`. The manual promises 20 s.

**Cause.** `PackageFolder` resolved the folder's real path when it was made.

**Fix.** For a live stream it does so when the folder is first there. Until then every file is missing, which is waited for.

**Test.** `LiveChangesTest.aFolderThatTheEncoderHasYetToMakeIsWaitedFor`, seen to fail first.

**Cost.** A mistyped folder is refused after 20 s, like a mistyped file, and a standby waits for it with a notice.
