# A local key script was published as the key

**Found by** a model tester of titles and origins.

**How it showed.** Published from the web server's folder, `key.php` went to every home as source code, password and all.

**Cause.** `PlaylistReader` asked `PackageKeys` only about fetched playlists.

**Fix.** `WaysOut.key` asks about local ones too, and refuses what may be a key server, since the gateway would not have it. `--copy-keys` copies it, but a script only if it has the 16 bytes of a key.

**Test.** `SourceSecretsTest.aLocalKeyServerIsRefused`.

**Cost.** A local key file without an extension now needs `--copy-keys`.
