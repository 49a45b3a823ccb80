# Filling empty caches

Figures are refused per 100,000 in the simulator. "Half" is launch-day with half its titles, homes and time; numbers are worlds of `hearthcast worlds`.

## The problem

The first core with runs refused 31,463 in half, and over 75,000 in several small cold worlds, minutes after the lowest rung could have been everywhere.

| Step | Half | Others |
|---|--:|---|
| A copy takes a whole shelf, and waits behind viewers | 31,463 | |
| A starved shelf is copied title by title, and copies go before viewers | 2,597 | small-caches rose from 113 downgraded to 4,003 |
| The same, but copies wait their 15 s | 10,529 | |
| Demand counted by title, not by shelf | 2,204 | small-caches 1,073 |
| Copies may take a busy holder after four asks | 1,190 | |
| **Lowest rungs first even before caches look cold; a region with no inbound link seeds for itself** | 45 | 166: 77,786 to 2,551. 155: 52,064 to 714. 1: 10,138 to 46 |

A whole shelf was 470 MB, so its copies doubled every six minutes. One title's lowest rung doubles in three seconds.

## Wrong guesses

Some shelves stayed empty for exactly the 300 s that a shard waits for another to seed. I blamed, in turn, the link's budget, unfair turns among seeders and the shards'
shares of the cap; changing each bought nothing. Printing each shelf's cells showed one title with three rungs beside four titles with none. The first orders go out
before any viewer has missed, so the shard did not yet think itself cold, and each shelf's one seeder was busy with a top rung for minutes.

Copies that go before viewers can also swamp a small fleet, so while anyone watches only 8% of the boxes take copies that no viewer is waiting for.

## Still wrong

The bit rate climbs far more slowly than the cap allows. Shards own unequal numbers of shelves but get equal shares, and a shard imports one cell at a time. A single hot
title with one rung (world 179) still collapses: holders are overbooked until nobody finishes.
