# After all schedulers restarted, the flood never ended

**Found by** a model tester of the limits, on one machine. It is the likely cause of the [five regions that did not return](../scheduler-restarts.md).

**How it showed.** With 10,000 boxes and a machine that delivers less as it is sent more, homes sent five to seven times the usual for good, and no request had sources.

**Cause.** Homes that got no answers went on at ten times their usual pace, any answer began their quick repeats again, and boxes changed shards for a few lost datagrams.

**Fix.** Pauses grow to the pace of calm, and an answer undoes only one step. Service is back after 42 and 43 s, in two runs. [The tries](../unanswered-fleets.md) are recorded apart.

**Cost.** In a large fleet, a viewer finds its shards up to 31 s after a long outage, and a box up to a minute. A small fleet pays nothing that we could measure.

**Tests.** `UnansweredFleetTest`, and the case. The generator had also counted a porter that is withdrawn as a wrong one.
