# A box in 128 MB

The aim: fill a 20 Mbps uplink and play a stream within 128 MB resident and a tenth of a core. Each row is one run with
2 MB segments on a busy 32-core machine. Memory is the peak, in MiB; 128 MB is 122 MiB.

| Step | MiB | Cores |
|---|---|---|
| The JVM's defaults | 417 | 0.073 |
| Serial collector, C1 only, 256 MiB maximum heap | 352 | 0.109 |
| Uploads read 128 KiB at a time, copies wait for the disk, gateway cache cut from 16 to 4 MiB | 240 | 0.061 |
| The same with the parallel collector, tuned for footprint | 309 | 0.066 |
| The same with G1, tuned to shrink | 202 | 0.069 |
| The same with Serial and a 32 MiB maximum | 130 | 0.067 |
| That, with C2 | 146 | 0.055 |
| Serial, a large maximum, and a collection after every 10 MiB of growth | 123 | 0.058 |
| After every 8 MiB, and compiling later | 120 | 0.069 |

The first guess was a leak, since 65 MB of byte arrays were live. They were copies queued for the disk. Loopback filled
the cache faster than files were written, and each file was being synced every 8 KB, which is what `Files.write` does with
`SYNC`. Now a file is synced once, and the core pauses copying while a megabyte is unwritten.

The second guess was that `-Xms` and the free ratios would keep the Serial heap small. In Java 25 it grows to its maximum
before a full collection, and every played segment ends up old. A 32 MiB maximum works until someone publishes a 16 MiB
segment. So `HeapKeeper` asks for a collection when the heap has grown. That paused the box for about 30 ms every 11 s at
10 MiB, well inside the margin that a 4 s request keeps. Pooling segment buffers would avoid it, but the gateway, the cache
and library users would all have to hand them back.

An archive of the application's classes saved about 6 MiB, which did not pay for building one on every machine.

That left 2 to 9 MB of margin with one title, and 147 MB with 20,000.

## With 20,000 titles and a full cache

The script now gives the box a large catalogue that keeps changing and 45,500 segment files. Memory here is the peak in MB.
The middle rows come from a quicker trial, with eight boxes side by side that only played, while all popularities changed
every 25 s. They played a segment every 2 s in its first three rows, and every 3 s in the next two.

| Step | Trial | Script |
|---|---|---|
| Before | | 146.8, and 0.116 cores |
| Titles packed into arrays, and unpacked when asked for | 142.9 | |
| A collection leaves no dead space and shrinks the heap at once | 133.9 | |
| The cache listed in one pass; a collection after 3 MiB of growth, from the start | 127.9 | |
| Pages' compressed bytes on disk only; the cache indexed by shelf | 121.3 | |
| No pool of Netty buffers; segments allocated old, and a 2 MiB young space | 114.9 | 120.3 after 17 minutes, 123.1 after 30 |
| Cold compiled code dropped at 6 MB; no class archive; the keeper looks twice as often | | 110.6 after 2 minutes, 115.3 after 21 |

The guess was that the catalogue was the whole gap. Packing it alone did little, because the keeper allowed garbage in
proportion to the live heap, the collector kept what it had freed, and the start listed every path of the cache at once. The
origin shared that listing, where it would have been 54 million paths; it now sweeps in the background.

A short run hides compiled code, which grew from 3.9 to 6.5 MB in half an hour. Lowering the compile threshold shows in a
minute where that ends: 7 MB more outside the heap, and 1 MB more with the limit.

Tried and dropped:

- An archive of exactly the box's classes was 51 MB, and resident memory was the same, relocated or not.
- One malloc arena, and less inlining, each changed the peak by about 1 MB, which is within the noise.
- Unpacking a whole compressed page on demand, with no packed form, would parse 150 KB of JSON on the network thread for an
  upload. Not built.
- Mapping the catalogue from a file would save at most its 2 MB, and touched pages count as resident anyway. Not built.

The price is pauses: 27 ms at the median about every 2 s, where there was one every 11 s, and up to 340 ms while other work
filled the same cores. About 3.5 MB of the heap is still the indexes and signatures of jars, most of which a box never uses.

## Still over, when reading ahead in a film

`tools/homes/run uplink-on-demand` peaks at 142 MB, and at 145 on a busy machine, where a live stream takes 128. The difference is about the 32 s that the gateway reads ahead, 16 MB at 4 Mbps.
Free ratios of 5 and 10% and a first heap of 16 MiB gave 140.5 MB, for 0.14 cores in place of 0.12, in one run each, and were not kept. So the excess is mostly not garbage.
Reading less ahead would stall players in a shortage, and holding it on disk would wear the flash with every film. It stays open.

## The script measured too little, and 96 MB is missed

The script published before the origin was ready. And since a box reads one manifest of each title at its start, it deleted the script's empty files, so the cache had 0.1 GB and not 40. Both are mended, and a lost cache is now an error.

On builds of 0.7.0, on a machine with a load of 70 to 150 on 32 cores, over 60 s:

| | Uploads and plays, Mbps | Cores | Peak MB |
|---|---|--:|--:|
| As shipped | 19.5 and 4.0 | 0.112 | 136 |
| The same, but it had copied the film and played from its cache | 19.6 and 0; 19.9 and 0 | 0.099; 0.101 | 139; 138 |
| Without the processor's AES and SHA instructions | **10.3** and 0.5 | 0.225 | 139 |

The marks are 96 MB and 0.05. Nothing was changed for them. In a run just before the JDK's HTTP client went, classes and their symbols took 53 MB, the JVM's own code 18, arrays of bytes 26, of which reading ahead is 16, and compiled code 5.
So holding nothing ahead would still leave about 120. A tenth of the 6,600 classes are Jackson's, and a sixth are lambdas. Reaching 96 needs most of those gone too, or another runtime: Android's took 85 in an earlier trial.

**Failed.** `set --fill-mbps 0` was meant to keep the box from copying the film. It still did in two runs of three, probably as a viewer's copies, which pass that budget.

## Details, as of 0.7.0

Its JVM flags trade speed for memory: it pauses for about 20 ms after every segment or two to collect garbage. With 0.2.0, about 85 MB was
the JVM and its classes. A title takes 120 bytes, a cached segment 16, and the rest grows with the segments being played.

On a full disk the box offers a smaller
cache for ten minutes or until space is freed, and deletes segments to make room for its receipts and the month's count.
