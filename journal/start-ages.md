# Forgetting a start by its age

**Problem.** The ledger forgot a box's start [by count](recent-starts.md): behind 64 later ones, or after 268M receipts of its group. At the sizing page's rate that is under five
minutes, so a box whose file was unreadable for three restarts lost its receipts. A blind start that was never heard was also lost behind eight later ones, once its box had made 4,096.
`AgeingTest` came first. Its model remembers every lease, and under the old rule it saw a start expire after 2.4 days.

## The clock

| Option | Against |
|---|---|
| The leader dates each entry by its calendar | One leap forward ages every start at once. A leap back stops the clock for as long. |
| The leader adds its monotonic time since the last entry | After a pause of a week it adds that week to starts that it has only just heard. An outage would age the receipts that wait for its end. |
| Either, in each entry of claims | A replica of 0.6.0 could read none of them. |
| **A tick for each minute that a replica has seen pass since the last** (`Pendulum`) | The clock loses time at each restart and outage, which costs only memory. |

No calendar is read. A tick names the one before it, so a late or repeated one does nothing. Stamps are in hours, and fit the 16 bits that the count had. One more bit tells them from
those of 0.6.0, which count as heard at the first tick.

Claims are still entries of version 6, and the state decides the rule. The leader writes the first tick once all three replicas say that they read it, and until then
snapshots are byte for byte those of 0.6.0. `SharedAccountsTest` replays eight random logs that 0.6.0's own classes wrote, with up to 240 starts a box, closes and adoptions.

On real processes, a group of 0.6.0 was upgraded one replica at a time under load, while a box held up to four receipts. No tick came beside the old replica, which was also wiped and refilled
from the new ones. With calendars 30 days ahead and then 30 behind on the leader, the clock gained 120 s in 127. The box was credited 14.80 MB, for 14.40 played and 14.99 sent with headers.
My first check demanded the last figure, and failed for the headers.

## Room

A box past 256 KB of recent starts, some 5,400, has its new ones wait. Known ones may grow by half as much again, and then wait too; a start that waits still counts as heard.
Forgotten blind starts are listed as before, but only when they are forgotten, so nothing recent raises their floor.

14M accounts in one `Accounts`, each with a new start every day. Heap after a collection, one run each on a busy machine:

| | Heap | Snapshot |
|---|--:|--:|
| One start | 2.98 GB | 2.10 GB |
| Three starts, which is all that 0.6.0 kept in a busy group | 4.30 GB | 3.44 GB |
| Seven days, after 10 days and after 11 | 8.33 GB | 7.48 GB |

The estimate had been 4.7 GB more, and it is 4.0. Those accounts have no older marks or gaps, which real ones add. A start's first receipt took 1.6 to 2.9 µs, against 0.9 to 1.3.

**The cost.** A quiet group of 0.6.0 kept up to 64 starts for months, and eight for good. It now keeps a week's, and at first kept three for good.
That became eight beside the highest, as in 0.6.0. A box that restarts daily has as many anyway, so the last row still bounds the memory, but a fleet that restarts seldom now reaches it too.

**Left.** A start that is silent for seven days, behind nine others, is forgotten. So is a lower ordinary one that was never heard. Some such limit must remain, since a restart looks like a silent clone.

`CloneStory` also runs with half a day to a step, so that starts are forgotten between a backup, a close and a restore. Its model is exact, and nothing was paid twice.
A restored ledger may credit a start that the latest close had forgotten, and takes that back when it adopts the close.

## Clones

A clone that stood back lent again after an hour, with a later start, and both then lent until the other was told in turn. `StandingBackTest` saw that in its 56th minute.

The ledger's answer to a recall now has the account's count of receipts. A box that stands back asks every five minutes, and lends again after twelve answers in a row with no change.
I first meant to time that hour. But after an outage of the ledger its answer can come before the twin's backlog, and the twin would seem to have been quiet throughout.

The count is a group at the end of the message, which is left out for a box of 0.6.0, whose request is too short to pay for it.

A second hole showed in reading: a clone that a scheduler had once turned away made blind starts for good, and so was never told of its twin if it moved to another scheduler.
It now makes an ordinary start after its first credit. Ending every such start at once failed `CreditTest`, where a box whose own receipts had expired lost more. That one, and one with an unreadable file, stay apart.

**Left.** All clones lend until each has been credited, and again after one restarts, or after an hour in which the lender earned nothing. Until then each sees just what a lone box sees.
To close that, a box would need the ledger's leave to lend, and an outage of the ledger would stop playback from peers. Each clone has its own uplink, so none is overbooked.
