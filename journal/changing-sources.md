# Five things that a publisher cannot tell

Each had a rule that guessed, and a test that showed the guess wrong. A sound source and a broken one give the same answers in all five, so no better rule
exists. Each now has a default, a message and a line in the limits. The last commit with the guesses is `7f3e2e9b`.

| Case | The guess | Now |
|---|---|---|
| A replacement that stands half way | A touched file was read twice, which shows the same mixture twice | Each file's size and 4 KiB are noted before any is read, and checked at its reading and at the end. A file whose version moved is read again. |
| An answer with no end mark | The longer of two readings counted | Refused, unless `--accept-unframed`. A manifest that ends with `EXT-X-ENDLIST` or `</MPD>` marks its own end. |
| A key's new URL | Up to four further readings, a second's sleep and four grades of doubt told a stamp from a key | One reading at the end. Keys that can be read are compared; others refuse the package, unless `--source-varies`. |
| An old file under a due name | It was a stored opening if its initialisation was old too | In the first period it is absent, unless `--stored-opening`. |
| A live file that grows | Later files waited twice as long as the last had taken, up to one segment | After the first growth, the newest file waits until the next is listed. |

## Options that lost

None was built, and no speed was measured.

- **Refuse whenever a date or ETag moves.** A trial of that refused 20 tests' sources that are sound, such as mirrors with their own dates.
- **Read every file twice.** It doubles the download, and the first reading is as much a mixture as the second.
- **Note only the first 512 bytes,** which the request for a size brings anyway. In MPEG-TS those are tables that two encodes share, and sample encryption leaves them clear.
  So the sample lies in the file's middle, or 64 KiB in. It costs one more small request for each file, and the look at the end another.
  The first version (`fce6f38a`) took that sample of every file. Ciphertext needs none, since it differs from its first block on.
- **One flag for both a moved version and a key's URL.** A source with stamped keys would lose the check of its files, which needs no flag.
- **Make a published live file final for the gateway too.** It would delete the mending, but a player that asks later would get half a segment that it now gets whole.
- **Always stay one segment behind.** Every channel would pay a segment's delay for the few encoders that list too early.
- **Take "the first period" as the MPD's first.** An ad with old files becomes that as the window slides, and the channel would stop in mid-ad. It is the first that the publisher has seen.

## What is left

A file that is replaced between the first look and its reading, with the same size and the same sample, passes for a copy.

## Details, as of 0.6.0

Each file's size and a sample of it are noted first, and checked at the end. One whose date or ETag has moved is read again and compared, and refused if that was before its first reading, unless the servers' versions go back and forth.

A key with a new URL is compared if it can be read.

When a listed live file grows: One that ends inside a packet or box, lacks its AES padding or falls short of its duration is waited for, until it has stood still for two segments' time. So is each of a low-latency MPD without a timeline, until the next is there. Otherwise the rest is added for players that have yet to fetch it, and that rung stays one segment behind from then on. Over HTTP, each is checked when the next is listed.
