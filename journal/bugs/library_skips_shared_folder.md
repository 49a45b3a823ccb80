# `--library` left out a package whose rung another title lists, and stopped at a private folder

Also `library_refused_for_subfolder`.

**Found by** a model tester of the fixes. That of [library_skips_nested_titles](library_skips_nested_titles.md) brought both in.

**How it showed.** With `film-mobile.m3u8` listing a rung in `film/`, `film` was skipped without a word. And a `masters/` folder in a title, which the account could not read, stopped the whole library.

**Cause.** A folder was skipped if any of its playlists was used above. Folders below a title were now listed, and a failure to list one was fatal.

**Fix.** A folder is still a title if it has an unused top manifest with renditions of its own. Below a title, a folder that may not be read gets a warning.

**Test.** `LibraryTest.aPackageIsATitleThoughAnotherListsOneOfItsRungs`, seen to fail first. The private folder has only its case, since tests run as root.
