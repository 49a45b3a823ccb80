# Storms in version 0.2.0

What viewers get in an ordinary evening and in each storm, in the [simulator](../../lab/docs/simulator.md). [Drills](../../lab/docs/drills.md) repeat several of
these on real machines, and the [baselines](../../lab/docs/baselines.md) show what other designs get.

## Method

Unless a row says otherwise, the fleet is 28,000 boxes in two regions, from 3.4 Mbps lines to 20 Mbps ones, with 12% flaky, 2%
boasting and 1% corrupt. It serves 18,000 viewers 4 Mbps in 4 s segments, each due within 4 s, from 2,000 titles. The cap is 1.1% of
demand. Each scenario is run with seeds 1 to 3, as in:

```sh
./hearthcast sim scenarios/town-blackout.toml --out out/storm --no-record --seed 2
```

The shipped `town-` scenarios are small versions of these. Figures do not depend on the machine. Shares over an outage come from
`series.csv`, from 2 s after it starts until the boxes return.

## Results

Requests per 100,000, for the worst of the three seeds. All five promises held in every run.

| Scenario | Refused | Downgraded | Also |
|---|--:|--:|---|
| calm: an ordinary evening | 0 | 0 | No bytes from central; 0.006% wasted; decisions p99.9 21 ms; first segment p50 0.45 s, p99 0.85 s |
| nine-pm: 8% of a region's boxes leave in ten minutes | 0 | 0 | Asks per request rise by at most 0.01% |
| live-final: 4,000 more join a live stream in 60 s | 0 | 0 | Copies are 8.6% of the bytes played; first segment p50 0.66 s, p99 1.6 s |
| The same, announced 45 s ahead | 0 | 0 | Copies are 8.7% |
| collapse-alone: a lone region loses 97% of its boxes for 100 s, and wants five times its cap | 3.2 | 41,747 | Mean 2,711 kbps; 97.5% of the cap used; no downgrade later than 13 s after the first boxes return |
| collapse-neighbours: the same for 1,000 viewers, whose link carries 60% of their demand | 0.09 | 923 | The region plays 102% of what link and cap allow, with its surviving boxes; at most one request elsewhere is downgraded |
| server-faults: every kind of server crashes, pauses or is cut off | 0.06 | 0 | One request, in one seed, while no fault was in force |
| tight: 11,000 boxes; 5% of pairs cannot connect | 0 | 0 | |
| crowded: three times the viewers, 79% of all uplink | 0 | 0 | |

## What prediction and hedging buy

Refused per 100,000, with seed 1.

| Policy | calm | nine-pm | tight | collapse-alone |
|---|--:|--:|--:|--:|
| `hearthcast` | 0 | 0 | 0 | 2.3 |
| `no-prediction` | 0 | 0 | 0 | 2.8 |
| `no-hedging` | 293 | 321 | 5,409 | 3,604 |

Hedging is what keeps requests from being refused. Prediction buys no refusals in these scenarios, because a hedge rescues a lease
on a vanished box anyway. It cuts such leases by about a sixth in nine-pm, from 31 to 26 per 100,000.

## Where it does worse

| Case | What happens |
|---|---|
| A live crowd 4 s behind the edge | None is refused, but most of the crowd gets a lower rung |
| A live stream on 2 Mbps boxes (`scenarios/rural.toml`) | Boxes cannot relay the top rung; up to 4 per 100,000 are refused, and 4,000 downgraded |
| 85% of the boxes lost in a second, with a cap of 1.1% | About 50 per 100,000 are refused, all in that second |
| 150 ms between homes, 2% loss, a fifth of pairs unreachable | About 130 per 100,000 are refused |
| Cold caches and a cap far below demand | Most requests are refused until the cap has filled the boxes |
