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
| 2 | 32 chunk hashes | 624 | Built |
| 3 | A part, below | 188 | Reserved |
| 4 | 32 hashes of coded chunks, below | 624 | Reserved |

| Option for the nonce | For | Against |
|---|---|---|
| Add 16 bytes, 640 in all | Keeps the whole SHA-256 | Two lengths in every file, upload and transfer. `Manifest.BYTES` is used in 10 product files, and a viewer would have to read the first bytes before it knows where the content starts. |
| Sign it, and do not send it | No byte moves | A viewer cannot tell an honest box with another edition from a liar, and an origin cannot tell what its disk holds. |
| **Put it in the second half of the content's hash** | 624 bytes as before. A resume rewrites a file's head in place. | The hash has 128 bits. |

Nothing is lost by the shorter hash: viewers have always checked only the chunks' hashes, which have 128 bits, and a peer needs a second preimage. `publish` compares it to find a title unchanged,
so whoever makes the packages could hide a change of their own with 2^64 work.

A home of this release refuses kinds 3 and 4, and never meets them: each is sent only to a holder that asks for it by a new packet kind, which older boxes drop, and **every segment also gets its kind 2**.

## Signed parts of a live segment: kind 3

The head has the segment's key, and the part's size and hash. Then:

| Bytes | |
|---|---|
| 2 | The part's number in its segment |
| 1, 1 | Flags: 1 starts with a key frame, 2 is the last; zero |
| 4 | Its offset in the segment |
| 4 | Its duration in microseconds |
| 64 | A hash for each of its 4 stripes, stripe *i* starting at size × *i* / 4 |

A part has no key of its own, so leases, receipts and `Reel` go on counting segments. The parts of a segment, in order, are exactly its content, and the publisher signs kind 2 once the last is out.
Disks keep only that. At 0.5 s a part, the manifests take 3 kbps for each stripe that is sent apart.

Giving each part a key and a kind 2 needs no new kind, but takes 10 kbps a stripe, uses a grant's 64 leases in 32 s, and brings eight times the receipts.

## Deltas of an index: no new kind

Built, with two changes to what was planned here: see [following a channel](following-a-channel.md#deltas). A delta is content, under an ordinary kind 2.

## Coded chunks: kind 4

A systematic Reed-Solomon code over GF(256). The 32 chunks, each filled up with zeros to ⌈size / 32⌉, are pieces 0 to 31, and kind 2 has their hashes. Kind 4 has the same head as that, and the hashes of pieces 32 to 63.
Any 32 pieces give the segment, each is verified alone before it is used or passed on, and what is decoded is checked against kind 2. A ticket's first and end chunk are a byte each, so they can name pieces up to 64.
Only the publisher can sign kind 4, so older titles get it as they get a new key's signature, by a pass over the origins.

Random linear codes would let boxes recode, but then no list of hashes can verify a piece.

## Receipts for a range of leases: form 2

Built, and [simpler than was planned here](totals.md).
