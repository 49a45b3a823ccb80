# A second reading of the verdicts of "impossible"

A model that wrote none of them read each such row of [the verdicts](verdicts.md) at ccaf7ef0, with the entries that hold the doubtful arguments. It read the code only for K22, K36, K78, K84 and K32, and ran nothing.
Each idea below went to the bug's owner, and the verdicts say what came of it.

## Arguments that do not cover their whole row

| Id | What the argument shows | What it leaves |
|---|---|---|
| K4, a leap | The past cannot stay in the running playlist | It need not be lost: keep its editions, and list them again once the event has ended |
| K29, late growth | Whoever has fetched the segment misses its end | A viewer of the library who asks later still gets the cut copy, though a whole one is signed |
| K84, K129 | Clones look like lone boxes until both are heard | The overlap each hour comes from a timer, in a box that knows of its twin. It could ask the ledger first. |
| K81 | Any margin can be outlasted | Its own entry names a fix that was not tried: a wider margin for starved boxes alone |
| A folder restored in place | The box cannot tell by itself | The ledger knows its credited total, from which the month's count could be raised |
| K44, a tag at the head | One playlist cannot tell | Two can: a tag that stays while the first segment changes is the playlist's |
| K36, `append_list` | No count agrees with both of the fallback's | A tag before a channel's first segment can be left out, so that they differ for one window and not for good |
| K22 | Any bound in time fails a longer pause | A bound in number does not: keep each name's last replaced edition |
| K41 | A home that is cut off cannot hear | The row is about homes that are connected, and poll seldom |
| K34 | A home that is cut off has no hashes | For any other, a proxy would verify, as K86 says. The redirect is a choice. |
| K88 | Nothing arrives under a cap of 0 | Between 0 and 0.09 Mbps the least rate is a choice |
| K78, a colon | Java cannot escape one | The launcher could reach the folder by another path. It is an explicit refusal, so no promise is broken. |
| K7; K18, every disk lost | No server has a copy | These are outside the promises' assumptions. K7 itself names a way. |

## Arguments that hold

| Why | Ids |
|---|---|
| Two histories leave the same evidence | K6, K8, K10, K21, K24, K32, K66, K69 (all crash), K70, K71, K92, K141 |
| A thief, liar or broken source sends just what an honest one may | K15, K17, K20, K27, K28, K54, K56, K61, K64, K124, K138 |
| The only copy is gone or out of reach | K2, K16, K117 |
| It would take a second writer | K69 (a standby), K142 |
| Nothing can bind that program, host or protocol | K78 (an earlier release), K80, K85, K86, K87, K90, K125, K133, K134, K135, K136 |
