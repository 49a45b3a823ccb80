# Shelves: what a box holds

This is version 0.2.0's design. [cold-start.md](cold-start.md) says what has replaced it. [small-caches.md](small-caches.md) has what shards do when caches are scarce.

## The problem

A tenth of the titles change rank overnight, so one of today's top ten was usually obscure yesterday. On the calm fleet
the top title needs 3.5 Gbps in one region, which is 340 boxes doing nothing else. Copying it after the fact takes 18
minutes a box. The index must also stay under 1 KiB a box.

## Options, by arithmetic

| Unit held | Boxes with a title that was obscure yesterday | Index entries a box | Verdict |
|---|---|---|---|
| A whole rendition | 176 at best, with popularity ignored | 21 | Half of what the top title needs |
| Runs of 128 segments | 130 for each run | 112, plus low rungs | Enough when calm; half of the need at three times the viewers |
| Runs of 32 segments | 130 for each run | 450 | 1.8 KiB a box |
| Every 128th segment of 32 titles, all rungs | About 8,800 | 46 | **Chosen** |

Only the last was built. Viewers of a title are spread over its segments, so what matters is the number of uplinks behind
the title, not the number of whole copies. Striping multiplies the first at no cost in bytes, and bundling titles keeps the
index small. The first simulation of calm, tight and crowded refused and downgraded nothing, with no copies made.

## What followed from it

- Shelves, not titles, map to shards. A hot title spans every shard by itself, so the plan to widen titles as they heat
  up was not needed.
- Low rungs take 46% of the cache. We accept that, because a downgrade is then always possible on the same box.
- A viewer needs a different shard for nearly every segment, which works against planning several segments in one ask.

## What went wrong

- Shelves first mapped to shards by remainder, so adding a shard would have stranded almost all of them. Shelves and boxes
  now keep places on a circle.
- A starved shelf displaced a random one. In a region of 1,556 boxes that never settled, and copied 200 MB/s. The shard
  now names a well-supplied victim.
- Copies from the origin and viewers competed as equals, and random runs with cold caches kept refusing 30% to 60%. When
  copies yielded entirely, cold caches never filled. They now yield unless the cap could not carry the viewers anyway.

## Details, as of 0.7.0

**Shelves** are the durable base: every 32nd run of 8 consecutive titles. One box can serve a whole run, yet a title that turns popular
overnight is already on many uplinks. A shelf is divided into **cells**, by title and tier of rungs, so that a small cache can hold part of one.
Each shelf lives on two shards, which give half of their boxes' space to shelves evenly and half by yesterday's demand. One shard in the
cluster seeds it from the origin, and the others copy from its boxes. When a third of a warm shard's boxes fall silent, it waits two minutes for them before it copies anything, except for a crowd of 20 on a title with no cheap rung.

With room for under 12 copies, a shard **rations** cells: it exchanges each for one that spares more refusals and downgrades, so middle rungs go first. Slow boxes hold slivers.
