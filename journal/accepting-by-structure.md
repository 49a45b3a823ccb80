# Accepting a fetched file by its structure

## Problem

A source in trouble may answer 200 with a message. 0.4.0 knew such answers by patterns of what errors look like, and chose the patterns by the file's
extension. Five bugs came of that, each a new wording or a new name: [video](bugs/known_error_text_published.md), [subtitles and keys](bugs/error_text_as_subtitles_or_key.md),
[initialisations](bugs/error_text_as_init.md), [live ones](bugs/live_error_text_as_init.md), and ASS subtitles that were refused for opening with a comment.

## Design

`server/format` says what bytes are (`Format`), and which formats each role in a manifest allows (`FileRole`). Every `Reference` carries its role from the
line that named it, so no reader can forget to pass one, which was the live bug. Names and content types are not looked at.

| Option | Result |
|---|---|
| Demand a known container of every segment | Not built. A segment under a key server's key is random bytes, so it needs an exception that passes them anyway. It would also have refused raw AAC, and the stand-in media of nearly every case on real processes. |
| **Text must be a format of its role; bytes that are no text pass** | Chosen. A message is text. Pictures are known too, since a CDN may answer with one, and UTF-16 counts as text. |
| A library | The one found reads MP4 only, in 569 KB. |

Short ciphertext is the trap: one block in six has no control character. So a file of whole blocks under 256 bytes counts as text only if it is UTF-8.
The price is that a Latin-1 message with an accent and such a length passes.

A playlist that is its own top does not say what it holds, and only subtitles may be empty. The extension used to decide that. Now the other segments do.

## Keys

Sixteen bytes have no structure, but a segment that they decrypt has. On demand every segment is tried as it is read, which costs no request and also refuses a package
that stands half encrypted anew. Live, a key is tried on its newest segment's first 512 bytes, and on the whole segment only if those show no known format.

| Proof | A wrong key passes |
|---|---|
| Valid padding alone | 1 in 256 |
| **A known format; or padding of three bytes or more; or a shorter one with a sync word or text** | Under 1 in 50,000, by arithmetic. None of the test's 20,000 did. |

Where there can be no proof (sample encryption, or a segment that is not whole blocks), a key passes unless it is printable and neither hex nor base64.

`--any-format` turns all this off but for manifests. It is for subtitles of other formats, printable keys of sample encryption, and keys that players unwrap. No gain was measured.

## Timestamps

The same walk over packets and boxes gives a segment's first timestamp, which tells [an undated rung that counts from another segment](bugs/library_steps_to_other_time.md)
from one that is a moment late. Where timestamps cannot be read either, equal numbers were considered as enough. But a rung that counts one ahead and is one late lists the very same numbers,
so such rungs were not linked, and `publish` asks for dates. That cost undated ladders under a key server their stepping down, so they are now [linked as unproven](bugs/unproven_ladder_is_not_steered.md).

## Left

A message that is valid in its role passes: `[12:30] down` is LRC, a JSON error is session data, and any text is a DRM system's key file. Local files are not judged.

## Messages that are no text

A gzipped error page, or one with a NUL or in UTF-16 with no BOM, passed as ciphertext would.

| Option | Against |
|---|---|
| Demand a known container unless the playlist has a key | Refuses every binary format that we do not know, and misses messages among encrypted segments. |
| Demand whole AES blocks under a key | One message in sixteen passes. |
| **Refuse what is gzip or too regular for ciphertext, and begins like no media, if its rendition's other segments are not so** | A live rendition's very first segment has no others. A message compressed in another way passes. |

## Details, as of 0.6.0

A compressed file without a `Content-Encoding` is refused. So is one of no known format, if another of its rendition has a known one, unless its manifest says that it is encrypted and it is whole blocks, of a size that such a segment can have.
A live rendition's first segment is judged by another that is listed, and waits for one if it has text in it.
