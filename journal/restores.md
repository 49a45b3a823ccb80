# Restores: every command has a stamp, and one merge takes in any copy

## Problem

The directory held values, but not when each was set. While servers were unheard, control kept notes of its own changes, and a second restore lost them.
Each fix added a kind of note, or a way to guess one. The manual told operators to repeat `revoke --undo`, `unpublish` and rotations after a newer backup.

`ControlHistory` measures it. It gives random commands to control's state, takes backups, restores them and keeps servers away, so that every command survives in some copy.
At the end it merges all copies in a random order, and compares the result with the same commands on a control that was never restored. On 0.6.0's classes, with its leader's steps and no network:

| Steps in a history | Wrong at the end, of 200 | Two orders of merging differ |
|---|---|---|
| 10 | 6 | 4 |
| 20 | 31 | 16 |
| 60 | 148 | 66 |

With stamps, none of 600 histories of 60 steps is wrong, and no two orders differ. The same holds for 600 whose calendar leaps by up to a day either way at each restore.

## Design

**A stamp** is a counter that each command raises. A restore begins an era, above every era in any copy that it has, and no lower than the calendar's second.

**Each thing keeps the word with the higher stamp,** and all else follows from those words:

| Thing | Where its stamp is | What follows |
|---|---|---|
| A title id | Beside it in its page: begun, listed, amended | A name leads to its playable edition that was listed last |
| `unpublish`, `purge` | A tombstone under the name's hash | One covers what was listed before it, the other what was begun before it |
| A name's fallback and popularity | On its listed edition, or in a mark while it has none | They are void if older than a tombstone. A later default fallback replaces the fallback. |
| A revocation or its undoing | A mark | The list, in the order of the stamps |
| A setting | A mark in the settings, from one line in `Setting.ALL` | |
| A drain | A mark under the address | If all of a region would be drained, the first one works |
| Keys | When each was begun, retired or stolen, by its hash | The keys of the copy that began an epoch last, less every retirement |

What follows may drop information only if no later merge can need it. That is why a fallback waits in a mark while its name has no edition.

**Who has heard whom** is a version for each era. A restore's single `heard` could not tell that a lower version, from another line of restores, was news.

**Marks are in 64 pages with negative numbers.** Servers of 0.6.0 store pages as bytes and pass them on, so they keep the marks through an upgrade. Homes get a tree of playable titles, and so no mark;
only those of 0.4.0 fetch every page. A server keeps at most two tombstones for each name, and a mark for each box that was ever revoked.

**The upgrade.** A replica of 0.6.0 would drop stamps from its snapshot. So the leader writes the old format until all three say that they can apply the new, and the first new entry turns stamps on.
What was set before has the stamp 0, and `Unstamped` settles such ties much as 0.6.0 did. Notes that control holds at that moment become stamps.

## Options

Only the chosen ones were built.

| Option | Why not |
|---|---|
| The stamp is the calendar, or the last plus one; refuse to resume behind a known stamp | A known stamp is outranked anyway. The harm comes from an unknown one: an old backup shows that an era existed, but not how far its calendar ran. |
| The stamp is the version | Each restore and each late server puts versions 17 minutes ahead of the calendar, so a blind restore soon after another would lose to it. |
| The last stamp is in the settings | Every publish would encode and send the settings again, with up to 150,000 revocations. |
| Marks in the settings, or in parts of their own | The first has the same cost. Servers of 0.6.0 would not fetch the second, and their copies would have values without stamps. |
| Drop tombstones by age | A backup can be restored at any age. |
| A name leads to its highest id | Ids do not rise from one line of restores to the next. |

## What it cost

`LostNotes` and `CatalogRecall` are gone. The rules that 0.6.0 applied inside its log cannot go, since a replica that is upgraded alone must replay them to the same bytes: they are in `OldRestores` and its three parts, and nothing new calls them.
125 logs that 0.6.0's classes made of such histories hold that.

With 200,000 titles and 150,000 revocations, the marks are 0.5 MB of a server's 4.4 MB directory. Merging all of that into an empty backup took 252 entries and 39 s, and one default fallback 3 s, on two cores of a machine with a load of about 200.
The pages came out equal. Boxes that one command revoked came out in another order.

A command that sets what was already so now makes a new version, since it leaves a stamp.

## Wrong guesses

I expected any order of merges to agree under any calendar. The test found a history where it does not. A running control that meets a later era knows that the calendar went back, since only one control runs at a time, and moves its own stamps above.
If it is lost first, nothing tells the two eras apart but the calendar. Dropping that move would make all orders agree, on the wrong answer, so it stays.

I also took a theft to cover a key if that key's successor, in the winning copy, had begun before it. In 2 of 1,800 histories the order then mattered, since the successor depends on which copy wins. It now goes by the keys of every copy, and the 600 with blind restores agree too.

## On real processes

A cluster of 0.6.0 was upgraded a replica at a time, with a publish and a setting at each step, and each release leading once. The replicas stayed level, and stamps began with the third. A backup of 0.6.0 was restored among servers of 0.6.0, and the catalogue stayed as it was.
Then the older, the newer and again the older backup were restored, with all directories but one lost and that server away. When it returned, the last command on each title, setting and box was in force.

## An origin that nobody in reach knows

An origin gets a share only once most witnesses know of it. So while most are silent, one may be sending that neither the backup nor `cluster.toml` lists. `control resume` then holds the origins' whole part for it,
as for a scheduler that has left, until most witnesses have been heard or the operator says `--stopped`. Refusing to resume would also have stopped publishing and revoking, which need no share.

A witness with an empty disk answers, and knows no more than a silent one. I first counted all such as silent. Every restore after the loss of all disks then left the origins without a share until the operator's word,
which 0.6.0's steps do not give. But an origin sends only under passes, from a scheduler that lists it, and one that runs calls control with its version. So emptied witnesses count as silent if some listed origin has also lost its copy,
and either a scheduler is silent or a caller has a version that no listed server explains. The hold ends when that is no longer so. A server says since which version it knows, so that following the restored control makes no witness of it; one of 0.6.0 does not.

What is left is an unlisted origin that cannot reach control when it resumes. It sends until its homes' passes end, or for as long as an unlisted scheduler is cut off with it.

## Ids after a merge

A name can lead to a lower id than an edition that it replaced. The gateway took the higher id for the later, so ffmpeg got 404 for new segments under its first edition. It now follows the name.
Homes have no stamps, so a name's edition lists its predecessors in the order of their publication.

## A table of ISPs that nobody has

If only origins kept their disks, the merge names a table that is lost, and no scheduler starts. Falling back to the backup's table, or none, would run without the operator's latest walls, unasked. So control's health names both `isps load` and `isps clear`.

## Revoking after a scheduler's restart

A restarted shard cannot end grants that it has forgotten, and meets a box only at its next beat, up to 25 s later. A stored roster would put a disk write on the placement path.
So `revoke` waits until every scheduler has run for a grant's life, 103 s. A scheduler that started before the cluster's first title has nothing to wait for, which spares a new cluster and the demo.

A scheduler that was removed is asked no more, so the others count its grants as theirs, from when it has confirmed its removal or the operator has said `--stopped`. Until then it may still give some, and `revoke` fails.
