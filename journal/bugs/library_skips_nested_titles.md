# `--library` skipped titles below a title, and took an ad for a top playlist

Also `library_entry_is_an_ad_or_sound`.

**Found by** a model tester of titles and origins, and one of clients and publishing.

**How it showed.** With a trailer in `series/`, the episodes in `series/1` and `series/2` were left out without a word, as were folders more than 8 deep. `film.m3u8` beside its own folder `film/` was refused as two titles.
And `/NAME/` led to `ad.m3u8` or `audio.m3u8`, if the package had an interstitial or needed `--allow-host` or `--copy-keys`.

**Cause.** Any folder below a manifest was taken for one of its renditions. What a playlist lists was read without the command's options, and a failure counted as listing nothing.

**Fix.** `ManifestLinks` follows the playlists and minds neither hosts nor keys. A folder is a title unless one above it uses a playlist of it. Loops of links are known by their real paths, not by depth.

**Tests.** `LibraryTest.foldersBelowATitleAreTitlesUnlessItUsesThem` and `theTopPlaylistIsFoundWhateverOptionsItsPackageNeeds`, seen to fail first.
The existing `eachFolderWithAManifestIsATitle...` had a rendition's folder that its top playlist did not list, which is this very bug. It is now listed; the assertions are the same.

**Cost.** A left-over rendition that nothing lists becomes a title.
