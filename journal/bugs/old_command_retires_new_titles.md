# An old command's retirement made new titles unplayable

**Found by** a model tester of the operator's tools.

**How it showed.** `rotate-keys --manifest-key --retire` of 0.4.0 exited with 0, and a newer publisher's title gave 503.

**Cause.** That command passes over manifests with a nonce, and control took its word.

**Fix.** Control retires a manifest key only for a command that says that it signs every title. That of 0.5.0 looks the same as 0.4.0's, and misses late titles too.

**Test.** `ControlServerTest.aManifestKeyIsNotRetiredByACommandThatMayHaveMissedTitles`.

**Cost.** This one command must be upgraded before it is used.
