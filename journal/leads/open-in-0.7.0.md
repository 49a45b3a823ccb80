# Open in the designs of 0.7.0

What their authors knew to be left, and what other readers found. All were models. None of those below has a test yet. An independent tester's runs are [in the second reading](../second-reading-0.7.0.md#on-real-processes).
Readers found more in [the changed tests](../second-reading-0.7.0.md).

## Seen

| Design | What happened |
|---|---|
| The delivery core | One seed of `crowd-close` refused 25 in 100,000. Worlds 930182 and 930064 [refuse without need](../blind-players.md#what-is-left). |
| Reserved egress | One seed of `crowd-close` went from 0 refused and 13,575 downgraded to 3 and 18,870, and `town-blackout` from 0.4 refused to 0.8 over five seeds. |
| Homes' reports | A slow origin is named and left, but 1 of 618 requests was refused, on a saturated machine. |

## From reading

- **Homes' reports.** One liar can blame an idle server that no other network needs, and three lying networks can raise an alarm. Nothing names one hidden replica of three.
  The 1,000 liars ran only in the model, and the reports' cost to a shard is not measured.
