# Getting control's decisions to 14M homes without depending on control

## Problem

Every node needs the catalogue and the list of servers, and servers need keys and revocations too. Control must never be on
a request's path: a scheduler has to restart with an empty disk, and a box has to start, while all three replicas are down.

## Options

Sizes are measured, for 20,000 titles of six tracks with random names and sizes.

| Design | First fetch | One title changes | Verdict |
|---|---|---|---|
| One signed JSON document | 11.8 MB, or about 1.6 MB gzipped | The same again | 22 TB across the fleet for each publication |
| A signed log of changes | A snapshot, plus the log | Under 1 KB (estimated) | Not built. Every relaying server would keep history, and there would be two paths to test. |
| One signature for each title | Nothing | Under 1 KB (estimated) | Not built. Cannot show that a title is gone, and shelves need all the titles of a bundle. |
| **A signed head that names pages by hash** | 1.57 MB in 79 pages | 6.2 KB head and one 20 KB page | Chosen |

With hashes, a first fetch, an update and reading the cache on disk are one piece of code, and the source needs no trust. The
servers' secrets are one more hashed part under the same signature, which the public route does not serve.

On a 32-core Xeon shared with other builds (load average about 45), with all parties in one JVM: loading the 20,000 titles
took 1.9 s, a server's first fetch 0.57 s, a home's 0.48 s, and a home's start from its cache 0.23 s. From `commit` to a
scheduler having the title took 151 ms at the median and 236 ms at worst, of 100.

## Polling

A demo wants changes within a second, and a region of 778,000 homes cannot poll that often: a poll on a fresh connection cost
0.52 ms of CPU, both ends together. A long poll would hold 50,000 connections on each scheduler, above the 20,000 descriptors
that a process gets. So the scheduler hands each caller the next free 5 ms slot as its time to return. The load is 200 polls a
second, about a tenth of a core, and the interval follows the population with no setting. An unknown title is fetched at once,
so only replacing and unpublishing are slow in a large fleet.

## Going backwards

- A server with an empty disk does not fall back on `cluster.toml`. That would undo revocations and a lowered cap. It waits
  for any other server.
- An origin does not start from its cache alone, since a disk can come back old. It takes control's answer, or the newest of
  up to eight other servers'. If all of those are stale too, it can still start on an old share; the cap is then the earlier one.
- A control replica supplies nothing while it is outside a quorum, because it may be replaying its log.
- Versions are the larger of the last plus one and the leader's clock. With a plain counter, a control that `recover` had set
  back would be ignored by every node until it had counted past its old self. That proved not to be enough: see
  [in-force.md](in-force.md).

## Splitting the cap

Origins see a new directory at different times, so equal shares of a new split can add up to more than the cap. Each share
therefore has a *held* amount, which falls only when that origin has stored the lower share, applied it, and waited 1.5 s for
its old rate to leave the one-second window. Others rise only into what nobody holds. A dead origin keeps what it held: that
costs capacity, never the promise. `CapSplitTest` checks this over 500 random histories with late and repeated confirmations.

## An origin's cap after a restart

An origin that restarted while control was down took the newest directory that any other server offered. A black-box audit
broke the cap with that: a scheduler that had been down during `set --cap-mbps 8` vouched for the old 1,000 Mbps, and an origin
with an old disk sent 20 to 25 Mbps for 15 s.

| Option | Verdict |
|---|---|
| State it as an assumption | The promise is meant to cover old disks |
| Start only on control's word | Safe, but live streams stop if an origin restarts during an outage of control |
| Trust a server that has heard from control since it started | A server that was cut off during the change still vouches wrongly |
| Confirm a cut only when most such servers have it, and start only on most of them | **Chosen.** The majorities overlap, and neither rests on a disk |

The price is that `set --cap-mbps` reports an unfinished change while most schedulers and ledger replicas are down, although
running origins already keep to it.

The same audit saw a revoked home served for 1.8 s by schedulers restarted on old disks. A server now gives the others 2 s to
correct its copy, and an origin checks each lease's holder against the revoked list.

## Two forms of the catalogue

A shard reads a title for every ask, and a box reads a few a second. Both used to hold every title as objects behind a hash
table. Servers now index an array by id, and titles with equal ladders share one. That helps little where every title has
its own mean sizes, as published films do; the array helps always. Homes keep each page packed, and unpack a title when asked
([box-footprint.md](box-footprint.md)).

A home also rewrote the whole catalogue, 2 MB with a sync, for every title published anywhere. It now stores pages by hash as
they arrive and writes the head last. Servers keep the single file, since they hold the pages' bytes anyway to pass them on,
and storing first would delay a revocation.

## Names and IPv6

| Who looks a server's name up | Verdict |
|---|---|
| Each home | Not built. It suits split DNS, but a home could not start without DNS, and homes could disagree about a shard. |
| `apply`, once | Not built. A moved name would go unnoticed. |
| **Control's leader, every 30 s, through the log** | Chosen. A name keeps its address while that is among the answers, so round-robin DNS changes nothing. |

The head still numbers each server by IPv4 address and port, and lists IPv6 beside that. So caches of 0.2.0 open unchanged, and one format
serves throughout an upgrade. A server with no IPv4 takes a number from 0.0.0.0/8.

## Details, as of 0.6.0

If no scheduler will do, homes try those in `join.json`, and control within 100 polls. The directory lists control too. Only homes that prove their enrolment, as they do from 0.6.0 on, are told of changes at once.

## Details, as of 0.7.0

- **Homes** in a small fleet are told of a change at once, up to 400 on each scheduler, and poll only every 10 s. `publish`, `unpublish` and `purge` return once those homes act on it, or have been silent for 4 s.
  The last two, and `set`, name the schedulers of homes that fell silent, and exit with 1 if others have not confirmed within 10 s.
  The rest poll when the scheduler says: 200 a second, and beyond 60,000 homes evenly over 5 minutes, after a power cut too. Any home asks at once for an unknown title, ladder or origin.
  They leave a scheduler that has not heard control for 20 s, unless it hears all the others.

A home fetches a title that it does not keep, with proof that control signed it, when a player or a shard names it. If its scheduler is silent for 0.4 s it asks a second, then one of another region, and in a fleet of

A home acts on a new version's revocations and keys at once. After a large change it goes by each title's earlier listing until it has the new one, across a restart too.
