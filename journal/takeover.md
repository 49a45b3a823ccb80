# One content for each key, through a takeover

## Problem

A standby numbered its segments from what the origins in reach held. With two sites cut apart, or with one origin returning just as the other died, it
used keys that already had other bytes. Boxes then kept either content, each genuinely signed, and the gateway cut whichever came to the length in its index.
Players got parts of other segments with a 200. The first design knew that two publishers "could both be accepted", and took that for a small thing.

## Options

Only the last was built; the others were set aside by reasoning.

| Option | Why not |
|---|---|
| Only check at the gateway | Wrong answers become refusals for as long as caches hold the other bytes, and the library is not covered. |
| `Repair` compares hashes and picks a winner | Boxes already hold the loser. Nothing done afterwards can mend that, so `Repair` still compares names. |
| A majority of origins takes each write | Two origins could then lose neither. |
| Each publisher gets its own range of sequence numbers | Relays, reading ahead and the library all expect a track without holes. One URL would still name two contents, since two encoders use the same file names. |
| Every takeover makes a new edition | The simplest rule. But the commonest fault, a dead publisher, would then need control, and restart every relay of the crowd. |
| **The same edition behind a fence at every origin, and otherwise a new one** | Chosen. |

## The rule

A standby may write an edition only if it knows every key ever used in it, and nobody else can use another.

- It claims a later *term* at all origins. Each stores the term, waits for writes under way, and then names its newest keys. If those are not what the standby adopted, it looks again.
- An origin that has restarted may have an old disk. So it vouches for an edition only once it has been sent an index since it started.
- Failing that, control gives a new id, which is unique by consensus. The other publisher may go on in the old edition for its own side of a cut; it stands by when it hears of the new one.

The new index lists the old window by its old keys. Copying it would have put two minutes of every rung through the publisher's line before the first new segment. The publisher's
trimming counts as use, so the old edition outlasts its place in the window. URIs carry their edition already, so no URL changes its meaning.

A large fleet polls the catalogue five minutes apart. A gateway whose channel has stood still for two segments therefore polls at once, and then less and less often. That has not been tried at scale.

The gateway checks as well. A live index gives each piece a CRC-32C, since the choice is only between two signed segments and the index repeats it for the whole window. On-demand indexes
are unchanged, byte for byte, or every title of a library would have counted as changed; their pieces are checked by length.

## Result

`tools/two-sites`, one run each: 2 s segments, two encoders with the same file names, three homes in each site, on four shared cores.

| Trial | Keys with two contents | Wrong or broken answers | Longest wait for a segment |
|---|--:|--:|--:|
| Cut for 25 s, control with the standby: before | 24 of 60 | 15 of 144 | 2.7 s |
| Now | 0 of 84 | 0 of 149 | 3.6 s |
| Cut for 25 s, control with the first publisher: before | 24 of 58 | 15 of 142 | 2.5 s |
| Now | 0 of 60 | 0 of 129 | **25.7 s** on the standby's side |
| Origins crash in turn: before | 10 of 46 | 25 of 132 | 14.0 s |
| Now | 0 of 56 | 0 of 144 | 7.6 s |
| Only the publisher dies: before | 0 of 60 | 0 of 134 | 2.5 s |
| Now, in the same edition | 0 of 58 | 0 of 133 | 3.1 s |

Later runs also had no wrong byte. Their longest waits were 12.6 and 3.6 s for the first cut, 8.4 s for the crashes and 2.6 s for the publisher. The 12.6 s was not traced; it fits control's leader being
across the cut, since a call to it takes 6 s to fail.

The price is that wait, and the side of a cut that has neither the publisher nor control: it now stands still.

## What is left

- A standby that adopts an older index than players had numbers on from there. Gateways hide that from HLS players, but not from DASH players: see [live-numbering.md](live-numbering.md).
- An origin that loses its disk learns the term from the next segment that is passed to it. Before that, an overtaken publisher that has not noticed, and reaches only that origin, could still write there. The gateway's check covers that.
