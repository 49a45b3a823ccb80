# A device's token is its id

**Problem.** One address enrolled 1,000 homes in 31 s. A revoked owner could enrol again, a reset box lost its history, and finance had no subscriber for a box.
An operator could stop one home's lending only by revoking it, which also stopped its television.

## What a token stands for

| Option | Verdict |
|---|---|
| A number, and each use of it makes a new id and ends the last. Built in 115c91e9. | Control kept three bytes a device, which a restore could lose. Ended ids went into the list of revocations, negated, and only 25,000 fitted. Revoking and the ceiling each had to gather a device's ids, and the ceiling at first forgot to. |
| Control stores each id's account | 420 MB in its snapshot at 14M, by arithmetic. Homes that enrolled after a backup would earn for nobody. |
| **The token signs an ordinary id and an account** | Chosen. `tokens` takes the ids as if the homes had enrolled, so [restores](restores.md) already skip them. Enrolling commits nothing, and a reset changes nothing. |

It has two costs. The operator must know each device's region, which homes used to choose for themselves. And two boxes with one token are clones of one disk, which is a [known issue](../README.md#known-issues), but they share one ceiling.

Tokens have a key that no server holds, since they sit in devices for years: a routine rotation of control's key would void them, and accepting its old keys would let a thief of control forge them for good.
The public half is a setting with a stamp, as is the switch for the shared token. 115c91e9's limits on enrolments from one address were not ported: with the shared token off, there is nothing to limit.

The first tokens wait until every server has answered as upgraded. Only control's replicas strictly need that now, since no id is ever ended, but it also rules out a scheduler that would ignore a suspension.

## Suspending

| Option | Verdict |
|---|---|
| Tell the box, which offers no slots | Every home would fetch the list, or each would need a signed word of its own. Boxes of 0.6.0 and altered ones would ignore it, and lifting it would be a second writer of the household's limits. |
| **Schedulers treat it as a prefix that never lends** | One condition in `Roster.place`. It holds for any box, and lifting it cannot touch a limit, since the box never heard of it. The box's own metrics still say that it is lending. |

A suspension is only a mark in the catalogue's pages, which control signs, so there is no list to merge. `ControlHistory` now gives these three commands too, among its random restores.

## On real processes

One run, with two token boxes, a box of 0.6.0, and a viewer of each release. None of 887 requests failed, and the ledger turned no receipt down.

| Step | Result |
|---|---|
| `tokens` beside a scheduler of 0.6.0 | Refused, by name |
| A token box and the old one were suspended | Both had stopped sending within 10 s |
| Control was restored from before the key and the suspensions | Both stayed in force |
| One box lost its whole folder, and one its `identity.json` | Each got its id back, and earned again |
| 100,000 tokens | 28 s, on eight busy cores. Just after a restore, ids come at 1,024 a second at most, on average. |

`payouts_by_account` was a second trial, by another hand: one run, with three token boxes and three periods. Boxes were wiped three times, control was restored from before the tokens and the ledger from before two closes, and one device changed its account.
Every payout went to the right account, the periods added up to the credit to the byte, and no receipt was turned down. Viewers played 14,400,000 bytes, and 14,401,542 were credited.
