# Hours and a budget for filling

## Problem

In a trial, origins sent 10.5 GB to fill caches while 0.66 GB was played, and `status` said that 60% came from peers. An operator could only lower the cap, which viewers need.

## Where to hold it back

| Option | Why not, or why |
|---|---|
| Origins refuse background tickets beyond a rate | Exact to the second. But a box that waits 90 s drops its part of a cell, so a tight budget would be spent on nothing. Refused bids cost the cap, and a ticket does not say that it is a preheat's. |
| Gigabytes a day | Some server would have to remember the day's count through crashes and restores. A rate and hours give the same bound, and `set` prints it. |
| **Each shard paces its orders** | Chosen. Only a fill that is marked as a seed may turn to an origin, so boxes of 0.6.0 obey too. A fill is charged whole, and the next waits until that is paid off. |

Copies between boxes cost the origins nothing, and go on at any hour: they are what mends an evening's outage.
With no limits set, no order and no random draw changes.

## Wrong guess

Two shards keep each shelf. In a small cluster both order a seed at once, and the second is served by the first one's box. Charging both used 12.9 MB of a budget of 30, on real processes.
Under limits the second now waits until it has had budget to spare for 30 s, as it would in a large cluster.

## On real processes

One run of `filling_cannot_be_steered`. Outside the hours origins sent nothing for filling. Under a budget of 4 Mbps they sent 25.9 MB of the 30 allowed, and with no limit 34.6 MB in 30 s.
What limits cost in refusals at the next peak has not been simulated.

## What it costs

- A shard can be one title's part of a shelf ahead of its budget, and a fill that has begun outlasts the hours.
- A shard with nothing to seed does not lend its part. Failed fills stay charged.
- What is not filled by the peak is fetched then, by viewers' copies. That is why there is no limit by default.

## A budget that is raised

A tester saw nothing ordered 20 s after 0 was raised to 1 Mbps. That did not repeat on real processes: the first fill had been sent when `set` returned, and seven more followed within 40 s.
By reading, it takes 30 s where a shelf's first shard has no box, since the second waits that long, as above. A budget or cap that would be rounded to 0 is now refused.
