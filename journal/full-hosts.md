# Homes on a full processor

Figures are refused / downgraded per 100,000 in drills on two-core virtual machines, whose speeds differ by up to a factor of two. Each is one run.

## The problem

A twelfth of homes-hundred on eight machines, 2,000 boxes and 1,286 viewers each, refused about nine requests in ten from the first second to the last. The simulator refused none.
All viewers start within 4 s on a JVM that has compiled nothing, so the first overload is certain. The fault was that it never ended: a request that failed cost more than one that was
served. Each made 2.3 asks and 2.2 grants, and the sockets dropped 44% of what arrived.

[The jam](backing-off.md) did not help. It reads slow replies as a shared queue, and discounts those that waited at the home itself.

## What was built

`Strain` takes one sign: the home's own timers ring 25 ms late, without a break, for half a second. The simulator never gives that sign, so this could take the strongest form without
costing any simulated world a request. The trial is one machine with 2,000 to 4,000 viewers, a live crowd from 35 s, and the servers elsewhere.

| Step, each on top of the last | What happened |
|---|---|
| Nothing | 92 to 99% refused for good, at 1,500 viewers or more |
| Lowest rung, two segments ahead, and a doubling rest after a silent source | 1,500 viewers came out after 30 s, and fell back in when their holds ended |
| The transport's thinner acknowledgements ([request-cost.md](request-cost.md)) | 2,000 refused nothing; 3,000 fell back in |
| Slower ticks, a slow refill, 8 ms as the sign after a long strain, and opens that back off | 2,000 stayed out, and so did one run in eleven with more. The rest were lost for good when the live crowd came. |
| **Any bid that brings nothing is a failure** | Every run was coming out again by its end |
| **After a failure, one bid at a time** | The eight machines: 1,471 / 49,189, nearly all of it in the region that lost its boxes |

On a hundred machines homes-hundred went from 48,075 refused to 2,039.

## Wrong guesses

- **That silence was the failure to count.** Counting calls by kind showed two that it missed. With the jam's patience a bid was never given up as silent: the request's deadline ended it first.
  And an origin that says no is not silent. Each relay asked it again every 250 ms for every segment that it lacked, 4,000 times a second from one machine, a quarter of them on new connections.
- **That longer rests would do it.** First rests of 2 to 4 s changed nothing while those two were uncounted.
- **That waiting longer for a source saves work.** A patience of 3 s did no better than the jam's 1 s, and went.
- **That the hold could be fixed.** At 24 s it is stable, but then a cold start alone keeps a machine that is half idle on the lowest rung past the warm-up. It starts at 3 s, and grows with the strain.

## What it costs

A box whose processor really is that late plays the lowest rung, even if it could have managed more. On machines that are 40 to 60% busy, bursts still set it off.
After a region's boxes return, strained homes are slow to find them: homes-hundred still refused 1% of all requests 45 s later.

## Details, as of 0.6.0

A home whose timers keep ringing late is under strain. It acts as in a jam, rests ever longer after each failed try, and afterwards refills its buffer slowly.
