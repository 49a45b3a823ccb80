# Open in the designs of 0.7.0

What their authors knew to be left, and what other readers found. All were models. Only the two worlds below have tests. A model tester's runs are [in the second reading](../second-reading-0.7.0.md#on-real-processes).
Readers found more in [the changed tests](../second-reading-0.7.0.md).

## Seen

| Design | What happened |
|---|---|
| The delivery core | One seed of `crowd-close` refused 25 in 100,000. Worlds 930182 and 930064 [refuse without need](../blind-players.md#what-is-left). |
| Reserved egress | One seed of `crowd-close` went from 0 refused and 13,575 downgraded to 3 and 18,870, and `town-blackout` from 0.4 refused to 0.8 over five seeds. |
| The whole fleet | [Recovery from a restart of all schedulers took 88 s, and 250 grants were on relays without their orders](../whole-fleet.md#what-they-showed). |
| A whole region | It [refused 4,001](../where-time-goes.md), and did not recover. A fleet in which a tenth of the boxes answer very late has not been simulated. |
| Shared sound | Days with new titles downgraded 9 to 29% more, and one seed of `opening-night` 211 for 139. |
| Polls by datagram | With a scheduler's TCP port shut and no lending box, `status` did not name it within 150 s. |
| Origins | One core that was offered 50,000 bids a second finished almost none. An emptied origin's backlog no longer shows, though nothing was changed for it. |
| Live players | A publisher that is killed just after a segment's end stalled Shaka Player for 2.4 s and hls.js for 9, of which 6 were mended and not run again. A bad ISP raised its alarm after 63 s. |
| Filling | It had ordered nothing 20 s after a budget of 0 was raised to 1 Mbps. `--fill-mbps 0.0000001` becomes 0. |
| Far viewers | One at 200 ms gets [a quarter to a half of a box's limit](../false-arrivals.md#a-second-opinion) in the minute after its household's upload. |
| Homes' reports | A slow origin is named and left, but 1 of 618 requests was refused, on a saturated machine. |

## From reading

- **Turns** ration neither homes' datagrams to origins nor the bids of homes of 0.6.0.
- **Porters.** A viewer can hand back one tip many times, and so have a quiet shard send most notices itself.
- **Polls by datagram** are off where schedulers have names, one port and unequal numbers of hosts. Two schedulers of one shard, on one host's consecutive ports, pass for one.
- **Replicas.** A ledger's leader with only its UDP port shut keeps its place.
- **Homes' reports.** One liar can blame an idle server that no other network needs, and three lying networks can raise an alarm. Nothing names one hidden replica of three.
  The 1,000 liars ran only in the model, and the reports' cost to a shard is not measured.
