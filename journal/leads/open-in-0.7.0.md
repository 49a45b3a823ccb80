# Open in the designs of 0.7.0

What their authors knew to be left, and what other readers found. All were models. Only the first row has tests. A model tester's runs are [in the second reading](../second-reading-0.7.0.md#on-real-processes).
Readers found more in [the changed tests](../second-reading-0.7.0.md).

## Seen

| Design | What happened |
|---|---|
| The delivery core | One seed of `crowd-close` [refused 293 in 100,000](../old-against-new-0.7.0.md#simulations), where 0.6.0 refused none. World 930064 [refused without need](../blind-players.md#what-is-left). |
| Reserved egress | One seed of `crowd-close` went from 0 refused and 13,575 downgraded to 3 and 18,870, and `town-blackout` from 0.4 refused to 0.8 over five seeds. |
| The whole fleet | After a restart of all schedulers, [five of 18 regions had not recovered at 70 s](../scheduler-restarts.md#after-all-restart). One machine does not show that. |
| A whole region | It [refused 4,001](../where-time-goes.md), and did not recover. It has not been run since [late boxes](../late-boxes.md) were mended. |
| Shared sound | Days with new titles downgraded 9 to 29% more, and one seed of `opening-night` 211 for 139. |
| Origins | One core that was offered 50,000 bids a second finished almost none. An emptied origin's backlog no longer shows, though nothing was changed for it. |
| Live players | A publisher that is killed just after a segment's end stalled Shaka Player for 2.4 s and hls.js for 9, of which 6 were mended and not run again. A bad ISP's [sooner alarm](../viewing-figures.md#a-small-isp) has run only in a model. |
| Far viewers | One at 200 ms gets [a quarter to a half of a box's limit](../false-arrivals.md#a-second-opinion) in the minute after its household's upload. |
| Homes' reports | A slow origin is named and left, but 1 of 618 requests was refused, on a saturated machine. |

## From reading

- **Lost segments** are not asked of boxes after their publisher has ended, or where only device tokens enrol. [Both could be built](../impossible.md).
- **Turns** ration neither homes' datagrams to origins nor the bids of homes of 0.6.0.
- **Homes' reports.** One liar can blame an idle server that no other network needs, and three lying networks can raise an alarm. A hidden replica that no home calls is not named until one does.
  The 1,000 liars ran only in the model, and the reports' cost to a shard is not measured.
