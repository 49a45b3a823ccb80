# Founding control

**The problem.** Three folders as `init` made them look the same at a cluster's first start and after the loss of control's disks. A tester [showed](bugs/blank_control_wipes_every_server.md) that the second founding wiped every server.

**The rule.** A founding begins a history with a name of its own. No server gives up a copy from another history, and once one shows, control counts as having lost its disks.

| Option | Verdict |
|---|---|
| Found only once all or most servers have answered without a directory | Sure, but servers start in any order, and many deployments wait for control's health before they start the rest. |
| Ask once, and count the folders as lost if any server has a directory, as the ledger does | It leaves the operator a restore to do, though the servers hold all but the next ids. It misses servers that are down. |
| Ask once, and merge as after a restore | Chosen. `recover` with no entry left did this already, and now shares the command `Refound`. |
| Give each founding an era | Chosen too, for servers that are down. Those of 0.7.0 already keep a copy from an era that control has not heard, so the directory's format stays. |
| Always begin ids at random, or by the calendar | It keeps ids apart even while no server is in reach. But the manual's examples use the first ids, every cluster would lose up to half of its titles' ids, and the calendar would hold a new fleet to 1,024 enrolments a second. |
| Begin them at random only if a server is silent when the first is given out | Chosen too (`FirstIds`). A founding comes before the other servers as often as not, but the first title and the first home seldom do. |

**What each does alone.** The question keeps control from enrolling anyone while a server that knows better is running. The era keeps that server's copy in every case. `BlankControlTest` has one test for each.

**A wrong guess.** A late copy seemed to need only the merge that late servers get after a restore. That skips no ids, so control would have gone on giving out the first cluster's. It sets itself back instead, and so waits for all servers or for `control resume`. Commands from between stay, having the later stamps, but for [drafts](bugs/blank_control_gives_away_title_ids.md). Running [homes and publishers](bugs/blank_control_empties_homes.md) keep their copies too.

**What remains.** A blank control that runs while no other server does is a new cluster by all that it can see. It enrols by `init`'s token and keys. Its titles' ids begin between 2²⁰ and 2²², so they can meet the first cluster's only if that began at random too, or has been restored some fifteen times: with a thousand titles, in about 1 such case in 3,000. For a million homes it is 1 in 25,000. A blind restore from before the first title goes on below such ids, not above them. A cluster that 0.7.0 has already founded twice has two histories in era 0, and a backup of the first is not merged.

## What high ids cost

The first version of this assumed that an id is only a number. Two tables were arrays by id: the catalogue, at 4 bytes an id for each version of the directory, and each shard's holders, at 16 bytes an id for each of up to 14 cuts.
By that count a first id of four million would have cost 16 MB a version, and a shard 72 MB, or 1 GB with slivers. Restores, which skip 65,000 to 400,000 ids, had paid a part of that all along. Both are now an `IdTable`, which has pages only where there are ids.
Control's pages, the plan of shelves and homes' trees were sparse already.

On real processes, once, with a title of id 4,106,736: each scheduler had 22 MB in use after a collection, control 29, and boxes on a heap of 48 MB had 10. Boxes copied the title, a home of 0.7.0 played it from them, and `status` passed. The arrays were not measured.

A scheduler of 0.7.0 still has the arrays, so it should not follow a founding of 0.8.0 that began at random.
`StartIds` is proposed only in a log of format 4, which needs all three replicas upgraded.

## The log's formats

`Upgrade` raises the log to the newest format that all three replicas report, and the state remembers it. Format 4 has foundings with eras, `Refound`, `StartIds` and the commands that rest on origins' copies. Entries of formats 2 and 3 replay as before.
