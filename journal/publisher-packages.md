# The publisher's packages

## The problem

Publishing was one package of 98 files and 19,000 lines in `server`. Its 31 `Live*` classes mixed HLS, DASH and takeovers. `Destination` had 41 methods, and `OriginClient` 914 lines.

## What was chosen

`read` and `upload` use no other package of the module. `ondemand` and `live` use those two, `hls` and `dash` use `live`, and `channel` uses all but `ondemand`.

| Knot | Options | Chosen |
|---|---|---|
| Readers called `Library`, `Edition`, `LiveTags` and `LiveFiles` for a static each | Leave them in one package; move the statics down | Moved, into `ManifestFiles`, `TrackSizes`, `Playlist` and `PackageFiles` |
| Live streams borrowed `Edition.Part` and its batching | Let `live` use `ondemand`; give both one type | `EditionPart`, in `upload` |
| `LiveTitle` holds HLS's dates and seams | Leave `hls` inside `live`; pass a second object to every playlist; keep only those two in `live` | The last. They are state that a title's playlists share, and need nothing of `hls`. |
| `Destination` | One interface that extends three; three parts behind accessors | Parts: a catalogue, a store and a fence. With `extends`, no caller would show which it needs, and the cluster's class would forward 41 methods. |
| `OriginClient` | Leave it beside the origins' routes; move it | Moved, since no server runs it. The origins' paths, `OriginWatch` and a few records became public for that. |

## What it costs

About 490 declarations became public. They were found by resolving every name with the compiler against the planned packages, so none is wider than a caller needs.

Most tests of publishing stay in `box`. `MemoryCluster` holds a gateway, and they read their results through it.
