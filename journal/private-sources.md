# A source's names are private unless they are declared public

## The problem

`UrlTokens` guessed which strings of a source were credentials: by a parameter's name, by how random a run looked, and by asking the source for
a 401 without it. Three tests showed tokens that it missed (a word in a query, a word as a folder, a hash in a file's name), and one a folder that it
renamed without need. [Each fix](bugs/known_token_in_folder_name.md) traded one kind of mistake for the other. The last commit with it is `7f3e2e9b`.

## What was chosen

Nothing that the source wrote passes unless it is on a list, or the operator says so.

| Question | Options | Chosen |
|---|---|---|
| Names on demand | A digest of the URL; the order of meeting | The order. A digest changes with each signature and host, and so makes a new edition. |
| Names live | The order; the media sequence; a plain digest; a keyed digest | A digest of each step of the path, under a hash of the manifest key. Two publishers share no order. A sequence number does not fit ranges of one file, or HLS and DASH over the same segments. With a plain digest, a home could try guesses at a short token. Step by step, the live code's comparisons of a file's last step work unchanged. |
| Which host a link may lead to | The hosts of `--allow-host`; a list of its own | `--link-host`. The hosts that are fetched from are just those that hand out tokens. |
| In-place titles | Name the fresh listing as the publisher did; match by place | By path where the title has the source's own, and otherwise by place in the manifests. That needs none of the old guessing for titles of 0.4.0, and finds a file whose signature is in its name. |

Key servers were the hard case, since a title cannot play without the link, and `/keys/get?id=1` is `/keys/get?t=1` to any reader. None of the losing rules was built.

| Rule without a flag | Why not |
|---|---|
| Refuse every link | ffmpeg's usual `/keys/1` on the source's own host would need a flag |
| Pass the link if the publisher showed no credentials | A token that stands only in the key's query would leak, which 0.4.0 caught by its name |
| Copy any key that a stranger gets | A key server that admits the publisher by its address would lose its key to every home |
| **Pass a path on the package's own hosts that shares no folder with it; drop a query only if the key is the same without it** | Chosen. No query ever passes unasked. A token that stands only in such a path does. |

## What it costs

- A fetched title gets other paths, and so one new edition, unless `--public-urls` is given. Its fallback takes only players that are starting.
- A key or licence server on another host, or with a query that matters, needs `--link-host`.
- A standby that takes over from a publisher of 0.4.0, or with another manifest key, does not know the last segment by name. It marks a discontinuity.
- The values of listed attributes pass: a source that writes a token into a rendition's name or a cue's id still leaks it.
- An in-place title whose new listing has more or fewer ads cannot be matched by place, and needs `--public-urls`.

## A wrong guess

Hiding the names in playlists looked like enough. But a live index also lists each DASH segment under its source's path, beside the name that players use.
So the tests search the whole index.

## Details, as of 0.6.0

A left key's URL may share a parameter's name with the package, as in `key?id=1`. Unless that is a credential's name, a value under 8 characters stays if it is another or the key server needs it.
One goes if the key server or the source denies a caller without it, or it is long and a key file is not seen to need it. What may be either an id or a token is refused.

No home gets a credential that the source repeats, plainly or in hex or base64. A cue or event that has one is left out, and anything else is refused, chapters and subtitles too. A credential is a value
in a header, cookie or parameter with a name such as `Authorization`, `token` or `sig`. For a private source, so is any other that you gave of 12 characters or more, unless it is a time; any without which it answers 401 or 403, also in the URLs that it lists; and one that looks random, if it is a folder of the top URL or all that a caller needs to get a file.
Short ones, from 4 characters on, are looked for only in a private source's names, ids, cues and links, and count if they are called a token, secret, password or authorization, or it denies a caller without them.

Of key servers: On demand, a query that such a server ignores is dropped.

## Details, as of 0.7.0

A private source's fetched files are numbered, with a well-known extension. Live, a digest under the manifest key stands for the number. Comments are dropped.
A fetched package's keys are not copied by default because a source may admit the publisher by its address.
