# What served only homes and servers before 0.6.0

Each place was checked against what 0.6.0 itself sends, expects or has stored.

| Place | Verdict |
|---|---|
| Whole pages for homes, and `PageNeed` | Deleted. Homes since 0.5.0 fetch excerpts, and wait for a reply that keeps coming. |
| The poll of a home of 0.4.0 | Refused by name as soon as that home lacks anything. Until then it is given a time to come back, since a refused home returns sooner. |
| Reports of play without a number | Refused by name. |
| The settings in one part beside their pieces | No longer kept or served. Its hash stays in the head, where servers of 0.6.0 compare it, and a stored one is still read. |
| `CapSplit.needs` and its command | Stay. A scheduler of 0.6.0 sends it, and its logs hold it. A new scheduler only gives a need back, or one that was stored would last for good. |
| The return from deltas to whole indexes | Stays. It was written for a successor of 0.4.0, but any successor that finds no stored delta writes none at first. |
| Programme 0, and editions without a nonce, in the gateway | Stay, for recordings that 0.4.0 stored. |
| A poll with no urgency, or no watcher's pass | Stay. 0.6.0 sends both. |
| A pull without its byte of flags | No longer read. The flag is still sent, since a box of 0.6.0 looks for it. |
| `Parity`'s narrow width, and the short blocks in `Shapes` | Stay. 0.6.0 sends the first on every narrow route, and the second is how messages grow. |
| The review `UNREADABLE` | Deleted. A shard drops it as malformed, and so still blames no box for it. |
