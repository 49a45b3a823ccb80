# Formats: changed once, with room for what comes next

**Problem.** Manifests needed a [nonce](nonces.md). Low latency, index deltas, coded pieces and receipts for a range of leases all need formats too, and each break costs
operators an ordered upgrade. Only the first section is built. The rest is settled here so that none of it needs another break; no code reads it yet.

## Manifests: one head, and a kind that fixes the length

| Bytes | Every kind from 2 on |
|---|---|
| 0 to 3 | `HCM` and the kind |
| 4 to 11 | The segment's key |
| 12 to 15 | The size of what it covers |
| 16 to 31 | SHA-256 of that, cut to 128 bits |
| 32 to 47 | The nonce, never zero |
| Last 64 | Ed25519 over all that comes before, the kind included, so no kind can pass for another |

| Kind | Between | Length | |
|---|---|--:|---|
| 1 | 32 chunk hashes; bytes 16 to 47 are the whole SHA-256 | 624 | Titles without a nonce |
| 2 | 32 chunk hashes | 624 | Live |
| 3 | 32 chunk hashes of 120 bits, and the root of the parity | 624 | On demand |

| Option for the nonce | For | Against |
|---|---|---|
| Add 16 bytes, 640 in all | Keeps the whole SHA-256 | Two lengths in every file, upload and transfer. `Manifest.BYTES` is used in 10 product files, and a viewer would have to read the first bytes before it knows where the content starts. |
| Sign it, and do not send it | No byte moves | A viewer cannot tell an honest box with another edition from a liar, and an origin cannot tell what its disk holds. |
| **Put it in the second half of the content's hash** | 624 bytes as before. A resume rewrites a file's head in place. | The hash has 128 bits. |

Nothing is lost by the shorter hash: viewers have always checked only the chunks' hashes, which have 128 bits, and a peer needs a second preimage. `publish` compares it to find a title unchanged,
so whoever makes the packages could hide a change of their own with 2^64 work.

## Parts of a live segment: no new kind

A part is content with a key of its own, under an ordinary kind 2. [Publishing parts](publishing-parts.md) has the format, and the kind that was planned here.

## Deltas of an index: no new kind

Built, with two changes to what was planned here: see [following a channel](following-a-channel.md#deltas). A delta is content, under an ordinary kind 2.

## Coded chunks: kind 3

The plan was a second manifest, kind 4, with the hashes of 32 pieces of parity. It would have had to go through every path of publishers and origins.
[Slivers](slivers.md) puts one root for them in the segment's own manifest.

## Receipts for a range of leases: form 2

Built, and [simpler than was planned here](totals.md).
