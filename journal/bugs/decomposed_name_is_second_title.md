# A name with decomposed accents was a second title

**Found by** a model that saved a library's CSV file in the ways that users do.

**How it showed.** `Amélie`, spelt as macOS spells it, was published beside the title of that name, at a URL that nobody would type.

**Cause.** Names were compared by their code points.

**Fix.** `TitleNames` gives each command the spelling that the catalogue has, or else the composed one. `Library` composes its names.

**Rejected.** Composing names in control would change what stored logs replay as, and move titles that players know.

**Test.** `LibraryTest.aTitleIsOneHoweverItsAccentsAreSpelt`, seen to fail first, and `TitleNamesTest`, which is of a new class.

**Cost.** A new title from a decomposed name plays only at the composed path, which `publish` prints.

**Beside it.** Playlists and MPDs gave the same title in each of the 39 other forms that were tried, and an empty file was refused. TOML with a no-break space, a lone carriage return or a code fence was refused as an "unknown token"; the message now names the character (`ClusterFileTest`).
