# Publishing, the gateway and live ingest, against their floors

**The question.** Placement and origins have benchmarks. Nothing timed what an operator or a player waits for elsewhere, or whether it grows faster than the input.

`tools/time-paths` ran on 0.6.0 and on a build of 0.7.0 in turn, three times each, on a 32-core virtual EPYC that did nothing else. Its host took up to 114 CPU-seconds from a run. There are two origins, and everything is on loopback.
The floor is one core reading the package, hashing it once, and writing and syncing it as one file.

| | 0.6.0, by run | 0.7.0, by run | Floor |
|---|---|---|--:|
| Publishing 100 segments of 2 MB, s | 14.0, 4.8, 5.3 | 6.4, 7.0, 4.9 | 0.3 |
| 1,000 | 47.8, 22.0, 21.2 | 23.6, 18.5, 18.4 | 2.9 |
| 2,000 of 32 KB | 13.1, 12.9, 9.4 | 10.0, 9.5, 8.0 | 0.2 |
| 20,000 | 26.2, 27.9, 36.9 | 31.4, 41.0, 29.0 | 2.4 |
| A playlist of 2,000 entries, ms | 7.3, 10.2, 9.7 | 4.9, 5.2, 4.2 | |
| 20,000 | 14.8, 13.7, 12.4 | 15.8, 18.4, 13.5 | |
| A seek to 2 MB from an origin, in the longer film, ms | 36, 37, 30 | 37, 48, 45 | |
| From an encoder's playlist to a player, in a window of 30, median ms | 223, 232, 228 | 232, 223, 226 | |
| 300 | 239, 234, 231 | 228, 231, 222 | |

Nothing grows faster than its input. Only the shorter playlist is clearly faster than in 0.6.0, and seeks and the longest package of small files may be slower.

**Publishing is 6 to 13 times its floor on the large inputs, and was left so.** It moves 700 to 870 Mbps to two origins, which is more than most publishers' lines, and no viewer waits for it.
A profile has no single cause. With 2 MB segments, SHA-256 is over a quarter of the Java samples at both ends: the publisher hashes each byte four times, for its chunks, its whole, its record of what it read, and the upload's name.
With small ones, checking signatures is over a third at an origin, and each file is synced by itself. The small inputs are mostly the start of three JVMs' compilers.

**A wrong guess.** The slowest live segment took 3.2 to 4.3 s in ten runs of twelve, in both releases, which looked like a stall for every player that tunes in. In the one run that listed them it was the first, while the publisher was still starting.
A player that joined a running channel got its first update in 0.16 s.
