# Sound on the picture's grants

**Problem.** Separate sound had a pool of its own, so a home asked twice for each run and met twice as many boxes, for 3% more bytes.

| Option | Verdict |
|---|---|
| The shard makes a twin of each grant | Not built. It saves the ask, but no signing and no greeting, and a full answer has no room. |
| Sound as one more rung of the reel | Not built. Everything that counts rungs would have to pass over it. |
| **A grant also serves the run's lone, light tracks** | They lie in the lowest rung's cell, so a box that has that on a shelf has them. It says so in one byte of its `Have`, and the shard does not change. |

Sound keeps its pool, and takes the picture's links into it. A grant has one lease at a time, so it does that only if four boxes can send the picture four times over.
A run that is needed within 6 s asks for itself, so a start waits for nothing new. So does sound that runs short, or whose boxes are of 0.6.0.

## Real boxes

Twenty boxes, and three viewers of each release side by side, counted from packets over 64 segments after the start. Every segment came from a box.

| A viewer of | Asks a request | Boxes met |
|---|--:|--:|
| 0.6.0 | 0.125 | 40 |
| This | 0.062 | 20 |

The `homes` mix was changed after that, and lets a tenth of later runs ask all the same, about as homes-calm does below.
That alone took one shard at 30,000 requests a second from 54,300, 59,300 and 55,800 a CPU-second to 75,800, 80,400 and 76,100, in [the same runs](polls-by-datagram.md#what-it-gained).

## The simulator

Its titles have no sound, so a patch that was not kept gave each 128 kbps, asked for with every picture. Starred scenarios have a sixteenth of their homes and titles. Each pair is before and after, with the picture's figures per 100,000.

| Scenario, seed | Refused | Downgraded | Asks a request | First segment's p99, ms |
|---|---|---|---|---|
| homes-outage, lengthened, 101 | 0; 0 | 419; 455 | 0.32; 0.24 | 1,835; 1,924 |
| The same, 106 | 0; 0 | 638; 610 | 0.34; 0.25 | 2,165; 1,882 |
| town-blackout, 101 | 3.9; 2.0 | 5,550; 5,464 | 0.38; 0.30 | 2,937; 2,970 |
| homes-bedtime, 101 | 0; 0 | 9,744; 9,677 | 0.77; 0.67 | 2,320; 2,324 |
| walled*, 101 | 0; 0 | 0; 0 | 0.27; 0.15 | 1,245; 1,094 |
| opening-night, 101 | 0; 0 | **139; 211** | 0.20; 0.17 | 1,353; 1,305 |
| homes-calm*, 101 | 0; 0 | **819; 1,058** | 0.17; 0.10 | 2,306; 2,316 |
| The same, 102 | 1.3; 0 | **568; 686** | 0.16; 0.10 | 2,546; 2,363 |
| The same, 103 | 0; 0 | **984; 1,077** | 0.17; 0.11 | 2,359; 2,494 |
| The same, 104 | 0; 0 | **166; 185** | 0.15; 0.09 | 2,548; 2,400 |

No sound was refused, before or after. A title's first sound took from 11 ms less to 25 ms more, of about 160.

**A day with new titles downgrades more.** I guessed that sound kept the picture from its few holders of the top rung, but not sharing there changed nothing on two seeds.
The extra downgrades were at the starts of old titles. A shard calls its shelves cold when a tenth of asks find no holder, and homes then start low. Sound is seeded first, so its asks had halved that share.
With no sharing, and sound left out of that one count, seed 103 gave 1,089. So a fleet with sound now starts as one without always did. Whether a tenth is the right mark was not looked into, nor was opening-night's rise.

## Live viewers and look-ups

A live viewer on real boxes asked 0.17 times a request, and no longer 0.37. That is once in a grant's life for each of picture, sound and index, and 0.02 for the edge, so none is needless.
The three have trees of their own, and a relay of one need not carry another, so they share nothing. A title is looked up once, which is one datagram each way.
