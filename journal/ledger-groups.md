# No ledger group speaks for the others

## Problem

The first group closes a period first, so the commands took its word for which periods exist, how many groups they span, and when the open one began.
That is right until the first group is the one that was restored. A model tester then had a period paid twice, a group left out, and a third of a box's pay held.

## Options

| Option | Verdict |
|---|---|
| Keep the periods in control | Control can be restored too, and `close` would need its quorum. |
| Restore every group whenever one is lost | It throws away sound groups' credit. |
| A ceiling for each group, from its own start | Finishing a close that was cut short would need the rate, which no group stores. The restored group's boxes would still be held. |
| **Read every question from all groups, in `PeriodSpans`** | Chosen. Each group already records the span, end and ceiling, so no format changes. |

The first group still begins a close, since two at once need one place to meet. It decides nothing else.

## Random histories

`PayoutHistoriesTest` runs the real commands over real accounts in memory: three groups, two cluster folders, restores of any groups, commands cut short at any call, and cut files.
Each lease has a box of its own, so the oracle is exact. No lease is paid twice, a period that is called closed has all that was acknowledged before, and a truthful operator can always close again.

On the code of 0.7.0, 8 of 150 seeds failed. One paid a lease twice, one lost seven, and six ended in a refusal that the truth could not lift.

My first oracle also blamed the ledger for periods that lay unpaid in the other folder, and for a right refusal after each folder's backup had been restored in turn.

## What else it changed

- **A lone group has no other to ask.** `close` reconciles unasked from `latest.backup`, and a stale folder's pays a later period again. It now also asks [the servers that keep sightings](ledger-sightings.md)
  how many periods the group has known, and wants the operator's word if that is more, or if none answers. Dropping the unasked step would be simpler, but it breaks scripts that rely on it.
- **A group that knows a later period never closes an earlier one.** After `--paid` with only the last name, new credit went into a period that had been paid.
- **Nor one that another group counts as paid.** Seed 2,106 found that in the first fix: with three groups, one was told of a period, one had closed it, and the third then put its new credit there.
  No export could be whole. `close` now refuses, and asks for the period's file or its name.
- **A close that is finished late** gave the later groups the first one's ceiling, for days more of credit. It is now the same rate for the longer time.
- **A close that finishes another's names it.** A failed close under a mistyped name was finished in silence, and its credit was never exported.

## Leads that are left

| Lead | Why |
|---|---|
| If no group or file knows when a paid period ended, the next begins at the `reconcile` | The other bound is the close before, which [lifts the ceiling](bugs/restore_lifts_ceiling.md). The excess is held, and listed; `--length-s` sets the length. |
| The first period takes the shorter of two calendars that are over a minute apart | The ledger's was not read at `init`, so a steady difference cannot be told from a jump. This too only holds pay. |
| A busy box's starts fill their room sooner than 5,400 | Its receipts then wait on the box, and none is dropped. |
| A killed `close` leaves its `.draft-` folder | It takes room, and is never read. |
