# Short buffers on a busy host

## The problem

Behind 5 ms of buffer, a box on a busy machine leaves the household's upload under 80% of its speed ([the bug](bugs/household_loses_its_line.md)). **It is narrowed, and still open.**

A trace of a real box showed two causes. With 1 ms of jitter or more, losses seem to come at no queue, so they are excused as random and the target goes back to 10 ms: the box then loses 5 to 10% of its packets and holds the line.
With less, the target is right, but the queue exceeds it by only half a millisecond, and the box takes 5 to 10 s to give way.

The drift of `Throttle.fullBytesPerS` is real (2.97 MB/s on a line of 2.3) and is fixed. It was the wrong guess for this bug: alone it changed nothing, on real boxes or in virtual time.

## What was tried, in virtual time

6 ms of buffer, packets leaving in turns 5 ms apart, and an upload with a round trip of 30 ms. Three or five seeds. "Calm" has no turns.

| Design | The household keeps | Cost |
|---|---|---|
| As it was | 54 to 78% | |
| The estimate's fix alone | 40 to 73% | |
| A ceiling on pacing, cut by each loss after heavy loss; no trial | 81 to 87% | With 1% of random loss the box fills 4% of the line |
| With a trial at the full line | 76 to 79% | The trial overflows by itself, so still 8% |
| With a trial at 70% | 82 to 85% | Calm: the box fills 78 to 80%, not 92%, since the ceiling hides the queue from the throttle |
| The ceiling on the throttle's own rate | 86 to 92% | On at the first overshoot or outage, it broke four tests of calm lines |
| On only after lasting trouble; a trial after 1.5 s | 73 to 87% | Some trials pass before the upload has taken its room |
| **After 0.5 s of trouble; a trial at 85%, after 3 s** | 82 to 86% | Below |

Counting every loss as congestion while the loop is late was the first idea, and was not built: the noise is as often the viewer's or the line's, and without a trial it stops a lossy line.

| The kept design, five seeds | The household, before | After | The box alone, before | After |
|---|---|---|---|---|
| Calm | 91% | 90 to 91% | 92 to 93% | 89 to 93% |
| Turns of 3 ms | 72 to 94% | 87 to 89% | 70 to 78% | 74 to 76% |
| Turns of 8 ms, timers 3 ms late | 29 to 80% | 82 to 90% | 47 to 62% | 54 to 62% |
| Turns of 5 ms, a limit of 16 Mbps | 28 to 82% | **79** to 85% | 74 to 80% | 74 to 80% |
| Turns of 5 ms, the upload 80 ms away | 26 to 60% | **55 to 63%** | 56 to 71% | 64 to 71% |
| Turns of 3 ms, 0.1% random loss | 76 to 93% | **65** to 91% | 69 to 75% | **50** to 77% |

With a short buffer and random loss too, the box may stay low for 20 s after the household's upload, until its next trial.

## Real boxes

`tools/homes`, on three cores shared with builds, of a 32-core virtual machine at loads of 15 to 190. The first figure of each cell is from runs apart, of which 0.4.0's had the calmer machine; the others ran side by side.

| | 0.4.0 | This design |
|---|---|---|
| The household keeps, behind 5 ms | 84%, **71%** | 106%, **33%** |
| Behind 10 ms | 92%, 89% | 90%, 90% |
| Behind CoDel | 86%, 92% | not read, 93% |
| The box alone behind 5 ms, goodput | 85%, **68%** | 73%, 89% |
| `lossy` | 76%, 80%, 79% | **74%**, **71%**, **74.9%** |
| `longer-route`, 15 and 60 ms | 89% and 86% | 91% and 93% |

These do not show a gain. The household's speed alone moved between 8 and 18 Mbps with the load, which is how it can keep 106%. The run of 33% had no trace. An earlier traced run showed one way to it: a trial passed beside
an upload that was itself short of processor, which excused loss for 30 s. The trial was made stricter after that, and may still be too easy.

`lossy` is about five points lower on the whole new build, and the cause was not found. With only the new transport put into 0.4.0 it gave 75.5%, with the ceiling never on, and 76.3% beside 0.4.0's 76.3%.
In virtual time that line is as before, but for one seed of 24.

Next, trace a failing run on a machine whose load is steady, and let lasting trouble end an excuse early.

## Details, as of 0.6.0

Of the household's own upload: An earlier build once left it **33%** behind 5 ms.

One controller paces all of a box's uploads, in equal turns, to keep 10 ms of queue on its line. It starts at 10 Mbps and keeps
its rate from lease to lease. It falls to 0.2 Mbps while the household fills the line. A viewer's slow downlink holds back only
that viewer. Losses at a queue, as behind a short buffer or CoDel, lower the 10 ms to as little as 1, unless they go on without a queue. At 10% loss the line is
taken as full. Steady delay on an idle line is taken for a longer route within seconds.
A router that queues each flow apart shares the line itself.

A busy processor or Wi-Fi can blur delay by more than a short buffer holds. Once losses show that for half a second (4% of packets, or 1.2% on a line that lately lost none), each lowers a ceiling on the rate, to as little as 5% of the line,
and the ceiling takes about 5 s to lift. A trial of five round trips at 85% of the line, after 3 s and then every 20 s, tells random loss from another upload; random loss is then excused for 30 to 120 s.
An upload to a host 80 ms or more away loses too seldom for this, and keeps about 60%. On an overloaded machine it [can still fail](earlier-figures.md#real-boxes-behind-routers).

The queue is read from the times of arrival that a viewer reports, so a queue on the way back, as on the viewer's own uplink, costs nothing. If the round trip
grows by more than a viewer admits, while 5% of packets are lost or the ceiling holds for a second, or its clock loses 50 ms, the box counts the whole round trip against it: for 30 s, and twice
as long each further time.

The household's limits count manifests, content and retransmissions; headers add 5 to 8%. While only its limit holds it back, a box asks for a pull every 50 ms or so, and otherwise for each burst.
A burst is 6 ms of the line: 10 ms while several viewers keep it full, and as little as 1.3 behind a short buffer.
