# Nonces: a key names bytes only within an edition

**Problem.** A signature named a segment by a 23-bit counter, which a restore rewinds, and a resumed upload signed under its first run's id. Five tests were expected to fail for that, or for
trusting a set of disks that may all be old. Each earlier fix ([ids](bugs/title_id_used_twice.md), [resumes](bugs/resumed_id_has_two_contents.md)) guessed better at what had been lost, and left a case.

**Now** each upload draws 128 bits. Its draft in control has them, its manifests sign them ([layout](formats.md)), and its title lists them.

## A resumed upload

| Option | Result |
|---|---|
| Same id, new nonce, sign again what matches | One folder then holds two nonces, for as long as any origin has missed part of the second run. `stock` reads no manifests, so it would need a mark on disk or a scan at each start. A first run that gives up discards the second's draft. Not built. |
| New id, and copy what matches | An id has one nonce for life. But the draft takes twice its room until the commit, and every byte is written again. Not built. |
| **New id, move the file and rewrite its head** | No room, and 624 bytes written for each segment. Chosen. |

Moving is safe only if the earlier run can never commit: otherwise it could list a title with holes, between its last look and its commit. So `Begin` gives the earlier drafts the new nonce,
and `Publish` refuses a title whose nonce is not its draft's. A flag on the later draft would not do, since that draft can be discarded. Of two runs of one package at once, the earlier now fails.

The rule that every origin must show some of the draft has gone, with its mask of absent origins. Control still gives a publisher without a nonce its old id, since stored logs must replay as they were.

## An id that comes twice

| Who | Does |
|---|---|
| A home | Takes a manifest only if its catalogue lists that nonce. A genuine one of another edition ends the transfer as missing, not as corrupt. `Reel` compares nonces, so pools, copies and what was read ahead go with the edition, as does the newest live sequence number. |
| A box's cache | Reads one manifest of each title when it opens. It reports as lost what the shelves cover *in the new edition*: reporting the old keys would leave cells on offer wherever the two differ in shape. |
| The gateway | Keys indexes, recent segments, players' URLs and `ETag` by the nonce. Without the last, a browser would have been told that its old copy is current. |
| An origin | Takes any nonce for an id that holds nothing, so an upload need not wait for the directory. It empties an id only on the directory's word, and only for a *signed* manifest of another edition, or one rotten bit would delete a title. Until then it answers 503. |
| `/origin/hashes` | Counts only the caller's nonce. Otherwise the same bytes of the old edition would pass for sent, and be deleted at the commit. |
| Control | Ignores what a late server says of an id that has been published since. That server's purge of the old edition would have deleted the new one. |

I first counted an origin's look at its disk as a read. Three tests of hung disks failed: publishers leave an origin for a write that hangs, and this one hangs in the write's way.

**Left.** A library's caller that keeps a `Title` across a restore gets the new edition's segments under the old keys, unless it compares `isSameEdition`. A scheduler or origin that stays up, unheard,
through the restore may remember the old edition's newest sequence number under a live id; that was not tried.

## Homes' ids

A home has no nonce, so its serial starts at 1,024 for each second since 2025, whichever backup is restored. Adding the old skip for the backup's age on top would break that order: a young backup restored after an old one would start lower.
The cost is that two restores a minute apart leave room for 61,000 homes, where two of one backup left over a million. A calendar that is behind the backup or behind a known serial, or past 2050, falls back to a random skip.

## Old disks

Two choices cannot be made from what the disks say, so both take the safe side.

- **A live term** is taken only from an origin that vouches. After all origins restart, or the only one, a channel goes on in a new edition, and stands still if control is away too.
- **A restored control** waits for every server, or for `control resume --cap-mbps`. The stated cap is part of the entry that resumes, so no directory is ever signed with the backup's. It counts as set, so a late server does not overrule it.
  The vote among disks has gone. `directory_second_hand` stays as a metric.

## Details, as of 0.6.0

A `publish` that is run again reads all its files, takes a new id, and has each origin move over what still matches.
