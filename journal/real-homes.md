# A world of real homes

Version 0.2.0 scored well in a world where every box could be dialled, loss cost nothing, and schedulers were infinitely fast. With
routers and a limit on datagrams added, the same cores refused 99,093 per 100,000 on a calm evening. That is the check that the new
world bites.

## What a line carries

The released model counted a line's whole rate as content. The peer transport spends 6.3% on headers and tags; the first guess was 11%.

| Option | Against it |
|---|---|
| Charge headers always | No earlier figure stays comparable, even on an ideal network. |
| Charge only what loss adds | Every line would be 7% faster than the real transport makes it. |
| Whole lines without loss, the transport's own figure with any | A step between no loss and a little. Chosen: every scenario that is meant to be realistic has loss. |

With the first guess, the old cores' downgrades rose from 990 to 2,407 where half of all pairs cannot connect, and from 9,543 to 12,729 close to the live
edge. On slow lines they fell, from 67,180 to 30,038; the handshake between homes went in the same change, and the two effects were not
measured apart.

The guess was also that loss lowers the rate, to 75% at 1% and 100 ms. Measured, the rate hardly moves up to 3%. What loss costs is a wait
of about a round trip when one of a transfer's last packets is lost, so short transfers pay most: 500 KB at 100 ms takes 319 ms
without loss and 435 ms at 3%. The model now draws that wait, and a test holds it to five of the measured times.

## Routers in a drill

Thousands of homes share each socket, so the kernel cannot be their router. A socket for each home would cost a descriptor and a wake-up
each, and network namespaces need privileges that a drill must not. So a home's address is made up, and datagrams carry both ends in a
16-byte trailer. The address encodes the home and its thread, so any host finds the real socket without being told. The simulator and drills
then share one class for routers.

The first drill of this world dropped 4,005 datagrams at its schedulers, and the simulator 44,389. The simulator was wrong: it switched every viewer
on in the same microsecond, which had cost nothing while viewers said nothing until they asked. Both now spread that over the 4 s before the start.
After that, neither refused or downgraded a request there; waste was 1.6% against the drill's 1.7%, and scheduler datagrams 2.34 a request against 2.37.

Moving every packet made a fleet dearer: 0.74 of a core for 2,000 boxes and their viewers, with the earlier cores. Little of it showed in a profile
of the Java code; the threads woke for each packet and timer. Working in turns of 2 ms brought it to 0.51. With runs, it is 0.54 once settled and
0.78 with the start, which misses the aim of 0.6 in the worst ten seconds. What is left is flat: two packets for every 80 ms of a transfer, whatever the shrink.

## Waste

Waste used to be counted when a segment was assembled. With reading ahead, a segment can be assembled and never played, and bytes fetched in the
warm-up are played after it: 24 s of 270 would have hidden up to 9% of waste, three times the mark. Bytes that were read ahead now count when
their segment is asked for or left behind.

## Power cuts

Every writer used to open a file of every kind, so a scheduler's host that lost power left a dozen empty files, which had to be deleted by hand.
Ignoring empty files would also pass an origin that had lost its egress. Writers that may be killed now make a file only for a first row, so
an empty one means lost rows, and fails the promises that rest on its kind.

## Details, as of 0.6.0

In the manual's trials of real boxes: A star marks one run at e04b115a on a calm
32-core virtual machine; the others are one to three runs on a busy one. The trials of a full uplink have four viewers and ten minutes to warm up, and their players retry.
The starred figures predate wide packets.
