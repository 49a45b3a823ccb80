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

## Four that were left to narrow

Their last narrowing and these arguments are by one model. A second read them, and found that the last holds. Its three corrections to the others are in, and nobody has read those.

### Segments that only lost disks had

**Narrowed:** [the publisher now asks boxes](recall.md). **Left:** a segment that no origin, encoder or box gives to its publisher, or to a rerun. Bytes cannot be made from a checksum, and another encoder's are not the same.
It stays listed, since a disk that is lost and one that is late look alike for any length of time.
That covers only a segment of which no copy is left. Asking a box where only device tokens enrol is untried, and not impossible.
**Guaranteed:** it is refused, no other bytes take its place, the rest ends in time, and the publisher and the origins' health say what is missing (`LostPastTest.boxesThatHangOrHaveOtherBytesCostNothingMore`).

### A message that passes for ciphertext

**Left:** an answer with status 200, of no known format, that looks random and has a size that a segment of its duration can have. Without the key, ciphertext cannot be told from random bytes, so a rule that refuses those refuses a sound source as often.
It was not narrowed further. Two more rules were weighed:

| Rule | Why not |
|---|---|
| Read each small segment twice | All sound is small, so it doubles those requests. It catches only an error that ends between two requests, and refuses a source that encrypts for each. |
| Refuse bytes that another name has had | The first still passes. A slate or an ad that loops under one IV repeats just so, and would be lost. |

**Guaranteed:** text, markup, compressed data, and sizes that fit neither the container nor the duration are refused, and silence or a lone frame is not (`MessagesTest`).

### A live file that grows late

**Narrowed:** `liveOrder` lists the late rest after its file, so an application that comes later gets the file whole. A standby now stays as far behind as its predecessor had learnt to; each takeover used to lose up to three more ends.
A plain start still begins at the edge, or a channel whose packager has been mended would be late for good.
**Left:** an application that has passed the file when it grows. Until then the file equals a finished one, and any wait can be outlasted.
The list [goes by the file's own pieces](bugs/library_freezes_after_takeover.md), in pages too, so it has every rest that gateways have.
**Guaranteed:** gateways serve it whole from then on, a rest never lands among later segments, and the publisher names the file (`StandbyTest`, from `aFileThatGrowsAfterTheNextWasTaken...` on).

### An origin that no backup lists

**Left:** it was added after the backup, is not in `cluster.toml`, most witnesses have lost their disks, and it cannot reach control. Control then sees just what it would if that origin had never been.
It could hold every share back after each such restore, but no wait is long enough, so only the operator's word would end that; and the operator can give the same word by listing the origin.
The origin could stop when it cannot reach control, but it sees just what it would if control were down, which must stop no viewer. [Leases](leases-on-the-cap.md) already stop it within 8 s unless half of the origins that it knows, or most of its witnesses, are with it, as one of two always is.
It was not narrowed further.
**Guaranteed:** no share is given out while it calls control, or while a scheduler that might give passes for it is silent (`RestoreWitnessesTest`). Otherwise it sends only until its homes' passes end, unless an unlisted scheduler is cut off with it.
