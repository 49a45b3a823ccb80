# Copied data folders

## The problem

Two boxes under one id each lend all its slots, and the ledger expires the receipts of the one with the lower term. A shard turns a twin away, but
only if it hears both ([the bug](bugs/twin_boxes_lose_credit.md)). The ledger cannot tell a twin from a box with an old disk. So the box itself must know that it is on a copy.

A false alarm stops a box from earning until someone looks at it, and a miss falls back on the shard's defence. So each doubt was decided towards "the same folder".

## Which marks

All of this is reasoning from how the file systems behave. Only ext4 was run.

| Mark | A copy changes it | So does | Used |
|---|---|---|---|
| `/etc/machine-id` | On another machine | A new container or image; each boot of a read-only root | No |
| The board's serial number | On another machine, even for a cloned disk | A container that moves with its volume. Mostly only root can read it. | No |
| Device number, path | Often | A remount, a rename | No |
| The folder's time of birth | Always | Another time zone on FAT, by quarters of an hour; FAT's rounding | Alone, wherever it is known, with those two allowed for |
| The folder's inode | Nearly always | A remount of FAT or of some FUSE and network file systems | Without a birth, together with the next |
| The lock file's `ctime` | Always | `chown -R`, which containers and systemd run | Without a birth, together with the inode |

The first plan was the machine's id, the inode and the birth, with any difference a copy. It would have stopped every box in a container at its next image.
A list of trusted file systems was also considered; Android does not let a program ask for the type.
Java reports the last change as the creation time where the kernel has none, and the test machine's own `/tmp` has a birth of 0. Both count as unknown.

The marks are in `identity.json`, so that copying that file alone is noticed too. They have their own checksum, which leaves the old one valid for 0.4.0. A folder without marks takes those of its first start.

## What a copy does

It offers no slots. It also holds its receipts back, which was not the first plan: a batch tells the ledger which grants are over, and the original may still have them open.

`--moved` exits. As a flag of a running box it would stay in the service's command, and be copied along with the folder.

## Left

A clone of a whole disk, a snapshot that keeps births, and twins that both ran before the upgrade keep their marks. Drills and the simulator give their boxes no folder, so they do not meet any of this.

## Details, as of 0.6.0

While a box has a term: A join under its id from another address is refused if the box answers a call within 250 ms, unless it brings the box's next term.

A folder is known by its time of birth and that of its `seal`, or where the file system has none, by their inodes or its lock file's last change. A reboot, a remount, a
rename, `chown` or a new container on the same volume changes nothing. A clone of a whole disk keeps those marks, so make images before a box's first start.
Of such clones, a scheduler that hears both lets only one lend. Otherwise [the ledger](../docs/ledger.md#the-order-of-terms) pays both, and has one stand back.
