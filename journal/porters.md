# Who tells a box of a viewer

**Problem.** A box behind a router must hear of a viewer before it can punch, and only its shard could reach it. On the `homes` mix those notices were 0.81 of the
1.15 datagrams that a shard sent for each request, and a send is the dearest thing that it does. At a mass start they fill the same queue as the answers.

## Options

| Option | Outcome |
|---|---|
| Gather a box's notices | Not built. A box gets one every 6 s, and a grant must start within 3. |
| One datagram to one reachable box, which tells all the boxes of an answer | Not built. Every box would have to keep its router open to it, so one home would carry a whole shard's 8 Mbps. |
| The viewer's present pool passes it on | Not built. The next run's boxes have no router open to those. |
| **Each box keeps its router open to one open box, its porter, and the viewer sends a tip there** | Built |

## The design

- **The shard watches no porter.** It names one in the ack of a join, from the box's own ISP. The box lodges every 24 s, and says in each beat whether that works.
  A tip that comes back to the shard ends tips for that box until its next beat. A dead porter thus costs each of its wards about one late connection.
- **One 48-bit MAC both vouches and hides.** The segment in a tip is XORed with a MAC, under the box's key, of the grant and the viewer's hosts. The box undoes that with the host that the porter saw, derives the grant's key
  from the result, and checks the seal. From any other host the key comes out wrong. The port is the viewer's or porter's word, as `peerPort` always was. The porter learns who talks to whom, but not the title.
- **An answer does not grow.** One with twelve grants has no byte to spare, so the porter and the veil go in the twelve bytes that an IPv4 address leaves unused.
- **The box speaks first,** since a greeting that overtook a lost tip would cost a bare router its port. A viewer behind a symmetric router cannot hear the punch, and greets by the clock.
- A tip counts as a sign of the shard's life, as a notice does. Otherwise every second beat would ask for an ack.

## What it gained alone

One shard at 40,000 requests a second, with polls by datagram, separate pools for sound and reads every 2 ms. Four rounds side by side on a 32-core AMD EPYC virtual machine.

| | Thousands of requests per CPU-second | Notices; all datagrams out, a request | p99.9, ms |
|---|---|---|---|
| No porters | 55; 59; 65; 75 | 0.81; 1.15 | 19; 8; 11; 11 |
| Porters | 72; 80; 82; 94 | 0.10; 0.44 | 19; 8; 8; 7 |

That is 25 to 36% in each round. The generator checks each veil and hands back the 1% of tips that the simulator does, but it sends nothing between homes.

**The cost that moves to homes,** by arithmetic from those counts, with one box in twenty open. A viewer sends 100 bytes for each grant. A ward sends 43 bytes every 24 s and gets 35.
A porter has 18 wards on average, so it takes in and sends about 3.5 datagrams a second, or 3 kbps each way with headers. Its bounds are 64 wards and 250 tips a second. All homes together send two and a half times the datagrams that shards are spared. A box's CPU was not measured.

## In the simulator

Each cell has one figure for each seed, from 71 on. **No run refused anything,** and all kept the five promises. `walled` and `opening-night` have no routers, so as written they have no notices. They were given `homes-calm`'s.
`walled` ran at a seventh of its size, and `homes-nine-pm` at a fourteenth and for 300 s, each with two schedulers a region. A star marks runs from before the credit, below.

| Notices, then porters | Downgraded per 100,000 | First segment, p50 in ms | p99 | Schedulers' datagrams a request |
|---|---|---|---|---|
| homes-nine-pm | 8; 7 | 802; 797 | 2,576; 2,374 | 1.67; 1.66 |
| | 7*; 7 | 759; 771 | 2,460; 2,449 | 1.36; 1.36 |
| homes-outage | 358; 717; 197 | 720; 665; 695 | 1,788; 1,920; 1,887 | 3.59; 3.69; 3.51 |
| | 384*; 670*; 223 | 713; 642; 713 | 1,775; 1,868; 1,949 | 3.25; 3.26; 3.40 |
| homes-match | 961; 759; 858 | 361; 347; 381 | 1,340; 1,449; 1,191 | 1.57; 1.55; 1.56 |
| | 848*; 714*; 879* | 351; 356; 384 | 1,598; 1,337; 1,493 | 1.32; 1.32; 1.32 |
| opening-night | 161; 289 | 705; 612 | 1,174; 1,235 | 5.35; 4.69 |
| | 67*; 250 | 672; 626 | 1,267; 1,360 | 4.55; 4.03 |
| walled | 0; 0 | 702; 702 | 1,148; 1,253 | 3.70; 3.60 |
| | 0; 0 | 673; 673 | 1,205; 1,304 | 3.72; 3.66 |

Median starts are no later: 8 of 12 pairs are sooner. **The slowest hundredth may be:** 8 of 12 pairs are later, by 5% in the mean, and by 19 and 25% in two of `homes-match`'s three. Seeds differ by nearly as much, and these runs cannot settle it.
Small shards hear beats far more often, so they save a smaller share than large ones.

**So the rule was narrowed:** an urgent ask for a run gets notices even if it has boxes, since a start's second ask is such a one. The benchmark sends none of those. Again nothing was refused. These are means; `homes-outage` was not run again.

| Notices; the final rule | Seeds | Downgraded | First segment, p50 | p99 | Datagrams |
|---|--:|---|---|---|---|
| homes-match | 9 | 1,090 (one seed had 2,700); 826 | 359; 365 | 1,329; 1,346 | 1.59; 1.33 |
| homes-nine-pm | 1 | 7; 7 | 797; 763 | 2,374; 2,230 | 1.66; 1.36 |
| opening-night | 2 | 225; 92 | 659; 670 | 1,205; 1,204 | 5.02; 4.47 |
| walled | 2 | 0; 0 | 702; 701 | 1,201; 1,247 | 3.65; 3.68 |

The slowest hundredth is now level. `homes-match`'s median start is 6 ms later, in seven seeds of nine, perhaps since a shard that is behind leaves a crowd's starts to tips. We kept that, for the room that it gives the shard.

**Tips for every start** made `homes-match` send 1.04 datagrams a request and start in 199 ms, but downgrade 2,177. That is one run, and notices had as bad a seed, so it deserves another try.
The switch between five such rules is in "Let viewers carry notices to boxes through porters".

**A tip that comes back costs two datagrams.** In `walled` half of all pairs cannot connect, three tips in four came back, and datagrams rose from 3.70 to 3.94. Hence the credit: a tip earns 1, a return costs 3, and without credit one grant in 16 is tried.

**Not tried:** real kernels' routers, a running 0.6.0 beside it (only its shorter messages), low-latency scenarios, and porters that lie.

## Details, as of 0.7.0

| The shard sends the notice itself | Unless |
|---|---|
| To a viewer that needs boxes now | The shard is behind with its datagrams, or the viewer has relays already and does not play parts |
| If either home runs 0.6.0 or talks to it by IPv6, both share a router, or the box has no porter | |
| When a holder has had no punch for about four round trips, and hands its tip back | |
| For 15 grants in 16, while over a third of the tips come back | |

**One tip, many returns.** Each copy cost the credit 3, so a viewer that handed one back 48 times stopped a quiet shard's tips. Now only a grant's first return is charged; each still gets its notice.
