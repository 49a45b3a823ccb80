# Origins: one upload, and repair from each other

In 0.2.0 the publisher sent everything to every origin and failed if one did not answer, and no origin knew what it ought to hold. With one
of two down a live stream lost 17 segments in 40 s, and an origin with an empty disk reported healthy.

## Who copies

| Option | Why not, or why |
|---|---|
| The publisher sends to all, and carries on if one takes it | Two origins halve a 12 Mbps line, and repair is needed anyway. Not built. |
| A majority must take it | Two origins could then lose neither. Not built. |
| The publisher sends to one, which passes it on | Chosen. The bytes cross the slow line once. |

Segments are signed and never change, so origins need no agreement: whatever verifies is right. The price is that a live segment which only one origin took
is out of reach while that origin is. An on-demand title is checked against the origins in reach before it is committed.

A frozen origin and a slow line look the same to a large request, so the decision rests on small probes. With the publisher's origin stopped by SIGSTOP, a stream of 1 s
segments had one gap of 2.5 s and lost none of 32. With one origin killed and the other frozen later, it lost none of 51.

## Slices

The JDK's server has one limit on request time for the whole process, 30 s. Raising it would not have made an upload resume, so bodies go in slices that double or halve to take 1 to 4 s.

The first version failed its first real trial: 96 MB through a 12 Mbps proxy, with a 6 s cut and a kill, put 137 MB on the line. I guessed that the upload had moved to the other origin after the
cut. That could happen, and an origin now counts as down only if another answered meanwhile. But the progress log showed nothing arriving for 34 s: every quick *failure* during the cut had
doubled the slice, up to 8 MB, and then each one timed out. With both fixed, the same package with a cut and a kill took 101 MB.

## What an origin lacks

The catalogue gives an on-demand title's segments, so an origin needs nobody's word to know that it is behind. It lists neither keys nor live segments; for those the origin wants what another holds.

"Take no requests while anything is missing" would let two origins that each lost a different file stop the service. So an origin stands back only if it lacks 1% of the catalogue more than another does, and otherwise serves
through: 20 segments that were damaged on one of two origins each reached the gateway's caller in 37 to 63 ms. An emptied origin fetched 17,206 segments of about 5,300 small titles in 10 s, its start included.

At first replaced editions counted as lacking too, so publishing a lost title again would have left its origins unhealthy for hours. They are repaired but not counted.

## Details, as of 0.6.0

A home avoids an origin that fails it. If its shard names only origins that have failed it, or that lack a channel's segments, or if no shard answers, a home takes its pass to the others. While no origin lends, as when all are starting, a request waits up to 8 s for one.

**Speed.** [Serving](../docs/performance.md#origins) is measured apart. These figures were measured on 0.3.0 and the builds before it. Two origins and the publisher shared one half-loaded 32-core machine.

| Job | Took |
|---|---|
| `publish --library`: 300 titles of five 50 KB segments; the same again, unchanged | 4.1 s; 1.3 s |
| `publish` of 96 MB through a 12 Mbps proxy, cut for 6 s, then killed and run again | 101 MB on the line |
| `publish --live` against the demo, from a finished 1 MB segment to its index on the origin's disk | Median 22 ms, at most 38, of 21 |
| An empty origin, from its start until healthy: 5,300 small titles, 17,206 segments | 10 s |

## Details, as of 0.7.0

| When | `publish` |
|---|---|
| An origin is down, frozen or full | Moves to the next, within about 3 s. Before it commits, it gives each origin in reach whatever that one lacks, and warns of any that is left to catch up. |
| An origin's disk hangs or is slow | Moves to one whose disk is four times as quick, once a write has taken 2 s. A live stream moves at 0.25 s. |
| An origin's disk has not answered in 10 s, and another's is well | A live publisher or standby takes that origin for down. Any other waits only half a second for it. |
| More arrives than the origin has heap for | Waits its turn, and after 10 s tries the next origin. Live editions go oldest first, so the newest channels are the ones to fall behind. |
| The line is slow | Sends slices of a few seconds each, so no request times out. |
| The line breaks, or no origin answers | Keeps trying for two minutes, and goes on from the last slice. At its start it waits 10 s for a first answer. |
| It is killed, or gives up | Run it again within a day, and it sends only what is missing or has changed, if its files have the same names and sizes. It takes a new id. |

| The origin | Health | Viewers |
|---|---|---|
| Lacks a few segments or keys, or finds one damaged or unreadable | Unhealthy until mended | Get it from another origin, through this one |
| Has yet to copy a live window or an event's recording from another | Unhealthy until it has | Get it from the other, through this one |
| Cannot tell whether a live title went on, since its publisher has gone and another origin is silent | Unhealthy, naming that origin | Are served what it has |
| Has only the first part of an event whose end control has heard of, about 15 s after it | Unhealthy, with the count | Are served what it has |
| Lacks URLs that were published with `--one-copy` | Unhealthy until it has them, or the title is published again | Are served from the earlier URLs |
| Lacks over 1% of the on-demand catalogue more than another origin does | Unhealthy, `taking no requests` | Are sent to the others |
| Lacks what no origin in reach has | Unhealthy, with the count | Are refused that segment, and served the rest |
| Has waited 10 s for its disk to read or write | Unhealthy until it returns | Are sent to the others, if one is well |
| Has restarted, with titles in place | Unhealthy until it has taken any newer URLs and headers from another | Are served |

`publish` sends each segment to one origin, the first that works in that title's order, so it follows origins that are added or moved while it runs. That origin stores it durably and passes it
to the others, or a channel's other keepers, before it answers. It waits at most 1 s for them on a live stream; one that was left out catches up by itself.

An upload with `listed=1` gets 503 from an origin that has restarted, until one that has since been sent an index confirms the term. The answer of `/origin/term` has a `circle`, with a bit for each origin that a claim must reach.
