# Slivers: coded pieces where boxes are few and slow

**Problem.** `dear-rung` has one rung of 6 Mbps, boxes of 2 Mbps and caches of four times the catalogue. A run has under four whole copies, and a viewer needs all
of their uplink. It refused 63,317 in 100,000, at 43% of the fleet's uplink. Figures are refused per 100,000 in the simulator, where one refusal is 60, unless they say otherwise.

## Whole, plain or coded

| | Even placement, no copies or fills | The product's placement and copies |
|---|--:|--:|
| Whole copies | | 63,317 (seed 1, at 6d49f3ea) |
| (a) Plain eighths | 1,271 and 2,249 (seeds 1, 2) | 688: 0, 0, 60, 0 and 3,382 |
| (b) Any 8 of 16 | 0, 0, 121, 8,172 and 6,461 | 12: 0, 0, 0, 0 and 60 |

Plain slivers fail at their weakest: each of eight kinds must have a free, honest holder, in reach, now. Plain quarters refused 48,985 where eighths refused 21,251.
With parity any eight boxes will do, and a hedge fetches nothing twice.

**Both are kept.** Plain slivers are the first half of the code, and all that a title from an older publisher has. b54b326a has the mechanism, and 424303e3 the policy.
To run (a) alone, take the mark of parity off the titles in `Programme`.

Seeds 1 to 5, 7, 9 and 10 were tuned on. Seeds 11 to 20 were not: two of them refuse one request each, a mean of 12.

## The code and its signature

| Choice | Why |
|---|---|
| Four codes of 8 + 8, not one of 32 + 32 | A quarter of the arithmetic, and no worse: 2,951 against 3,217 |
| A Merkle root in the segment's manifest, not a second manifest | Origins' intake, repair, links and new signatures stay as they are. It costs a byte of each chunk's hash, and 80 bytes a piece. |
| Boxes make parity, not origins | The origin stores and sends nothing more. The first holder of a kind fetches a whole segment, so a region's parity costs its boxes eight catalogues of idle uplink, once. |
| A sliver of a shelf is another shelf's id | Lists, fills, rationing and the warm start treat it as any other. |
| Chunks on a shelf's first shard, parity on its second | Their kinds differ with no message between them. |
| Apache Ozone's `hdds-erasurecode` 2.1.0 | Apache-2.0, 69 kB. The classes that we call are Java 8 bytecode and need only `java.base` at run time. They are marked private to Ozone, so a test pins the code. Not run on Android. |

| One core, a segment of 3 MB | Optimising compiler | A box's first-tier compiler |
|---|--:|--:|
| Sign, without and with parity | 5.9 and 25.8 ms | |
| Decode from half parity, and from all | 8.0 and 17.4 ms | 23.5 and 45.5 ms |
| Make a sliver of parity | 20 ms | Under 80 ms |

That is 8 table look-ups a byte, at 0.7 ns each; only vector instructions would do much better. Decoding is on the home's own thread, a row at a time.
The simulator charges the proofs, a manifest for each transfer, the fetches that make parity, and decoding at a fifth of the right column's speed. It does not charge a sliver's manifest to the disk, which is 0.2%.

## Symmetric routers decide the result

They reach a quarter of the boxes, which hold 0.94 of the catalogue. Ten such viewers lack more than the cap of 12 Mbps can add. So a viewer with under 11 kinds has the rest
copied to boxes in its reach. Each row is a mean of seeds 2, 5, 7, 9 and 10, the hardest, and changes one thing from the row above.

| Step | |
|---|--:|
| Copies up to 9 kinds, fills off | 3,401 |
| Viewers who have a choice spare the easy boxes | 3,291, within the noise |
| Copies up to 11 kinds (13 gave 2,603) | 1,113 |
| Rationed placement, fills on | 749 |
| The second shard values parity in full | 60 |

Then, on seeds 1 to 5: ordering a stranded viewer's copies however many slots are in use took 133 to 12, and starting every sliver of an urgent segment at once took that to 0.
Barring others from easy boxes altogether was worse, 1,307 against 1,113. Copies come to a fifth of what is played.

## Where not to cut

My guess was that few copies suffice as a reason. Cutting every title whose copies could not send it 12 times over gave, in refused / downgraded, at 300 boxes:

| World | Top rung; mean box, Mbps | Whole | Cut |
|---|---|--:|--:|
| 47 | 12; 2 | 0 / 43,600 | 0 / 800 |
| 130 | 6; 2 | 0 / 56,357 | 0 / 32,929 |
| 148 | 8; 5.3 | 0 / 3,333 | 0 / 0 |
| 41 | 12; 4 | 0 / 4,800 | 0 / 5,600 |
| 181 | 12; 4.7 | 0 / 286 | 0 / 857 |
| 153 | 4; 6.3 | 0 / 250 | 0 / 4,075 |
| 159 | 12; 14 | 0 / 1,217 | 0 / 35,043 |
| 21 | 6; 17 | 0 / 11,205 | 26,770 / 69,885 |

On a fast box a sliver takes less than a round trip, and the slot idles. So a title must also be faster than the mean box, with short segments counted as 4 s long. That gives up most of the gain in worlds 47 and 130. It also leaves out `caches-4x`, which cutting took from
0 / 133 to 0 / 19, and `caches-2x`, which it took from 0 / 2,840 to 0 / 4,150 with a twentieth of the copies (one seed each). Only the lowest rung is copied in slivers; an upper rung's might turn the second.

With that rule, at 424303e3 and one seed each, cutting takes world 148 from 0 / 4,615 to 0 / 0 and world 181 from 0 / 857 to 0 / 571. It takes world 41 from 0 / 4,000 to 0 / 8,800,
and world 97 from 772 to 845 refused. Those two are not traced.

Worlds 21 and 159 also showed an older fault: a shard dropped any page of a list of shelves that another had overtaken, so under jitter long lists were never complete. It now takes them in any order.

A cold fleet of 200 such boxes with two titles and 20 viewers refused 68,600 with whole run copies, and 17,200 with copies in slivers (two seeds). That is still far from its bound.

## On real processes

56 boxes with `--upload-mbps 1` and 7 MB of cache, and two titles of 2.4 Mbps, one of them from 0.4.0's publisher. One run, before the last steps above.

- The origin sent 59.2 MB for 57.6 MB of titles. Every plain kind was held within 40 s, and most parity after five minutes.
- A viewer played all 48 segments from peers, with the right hashes. A viewer of 0.4.0 played the older title from the origin.
- With the origin and ten boxes killed, and six restarted from their disks, a new viewer played all 32 coded segments from peers.

A drill of `dear-rung` with 100 boxes, 12 titles and 8 viewers, a cap of 1 Mbps, and the rung, uplinks and caches at a sixth, refused none of 160 requests and kept the five promises.
At full rates it kept them too, but refused 181 of 200 with its timers 227 ms late: a drill's boxes have no disks, and code a whole segment for every sliver that they send.

## The light shelf, which no shard named

In the last trial before 0.6.0, a new home could not play with the origin and a sixth of the boxes dead. My guess was too few kinds in a first list, or deadlines lost on dead holders. Six simulated seeds of that case refused nothing.

On real processes, `--preheat` then stood at 0% for five minutes, with every kind on three boxes. The title's index was on only two, one for each shard. Where a cell has both heavy and light tracks, cutting puts the light ones on a shelf of
their own, and `Runs` never looked at that shelf. So the index, and any separate sound, came only from an origin, and every fill of them but the seed failed. The simulator's on-demand titles have neither.

Draws now sample that shelf too. `SliversTest.theLightTracksOfACutTitleSpreadAndPlayWithoutTheOrigin` fails without that.

| On real processes, on a saturated machine | |
|---|---|
| 54 boxes of 1 Mbps, and 8 segments of 2.4 Mbps with parity | `--preheat` ended after 183 s, and the origin had sent 10.1 MB for 9.6. With the origin and nine random boxes killed, six new homes in three rounds played every segment from peers. The slowest answer took 4.8 s. |
| A drill of 100 boxes of 0.6 Mbps and titles of 1.2, where a tenth of the boxes change a byte of every upload | 35 transfers were caught as corrupt. None of 90 requests was refused, none was played from the origin, and the five promises held. |

## Who gets parity

0.6.0 rejects a manifest that vouches for parity, so an older home cannot play such a title at all.

| Option | Verdict |
|---|---|
| Every title with a nonce, as first built | Titles of 0.5.0 and 0.6.0 have a nonce and no parity, so honest boxes looked corrupt. |
| A manifest that 0.6.0 takes | It has no spare byte. The whole segment's hash could make way, but publishers and origins compare by it. |
| A second manifest | Origins' intake, repair, links and new signatures would all need it. |
| Every new title, once servers are upgraded | A new cluster has heard no home, and would shut out the first older one. |
| **A mark on the title, where it may be cut and nothing older is known** | Chosen: `ParityGate`. Other titles are also spared the signing. |

The gate needs a fleet of slow boxes to be there, so a library that is published before its boxes arrive has plain slivers. Those refused nothing on three new seeds of `dear-rung`.

**Left open.** A shard keeps nothing on disk. If all restart, and no older viewer asks before the next `publish`, that title gets parity too soon. So does one published while an older home is off for over a week.
The older viewers' share of the asks falls only as others ask. In a trial of plain slivers on real processes, one such viewer's few asks so kept an idle fleet from cutting, and the title, too large for any one cache, was not shelved.
