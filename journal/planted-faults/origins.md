# Faults planted in origins' shares of the cap

Each was put into a scratch build, and the check was seen to fail.

| Id | Planted fault | Caught by |
|---|---|---|
| T11 | `OriginShare` keeps its last share once its lease has run out | `MovingShareTest`: the cut-off origin's meter is not at 0 |
| T11 | `ShareDesk` never reviews shares | `MovingShareTest`: the other two never send more than their thirds |
| T11, K89 | `ShareWarden` does not wait until most of control knows of a cut | `LeasedCapTest.aShareStaysPutWhileMostOfControlHasYetToApplyItsCut`: 1,600,000 bytes a second are usable of 1,200,000 |

The audit's `sites` still only prints what the surviving origins sent.

T20's test in `HungOriginTest` is no longer expected to fail, since [its bug is fixed](../bugs/hung_origin_holds_publisher_up.md).
