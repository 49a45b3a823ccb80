# A folder that was copied to a like volume passed for the original

Found by a model tester of credit.

**How it showed.** `cp -a` between two small ext4 volumes without times of birth gave the folder the same inode. The copy lent, and 0.75 of 15.0 MB was credited.
Volumes from one image share the folder's birth too.

**Cause.** The marks were all the folder's own, and are unique only within a volume.

**Fix.** A miss [no longer costs credit](../several-starts.md). To notice the copy, `FolderSeal` makes a file at the first start that holds its own birth and inode. It skips
32 to 127 inodes first, a gap that a copying program closes. The seal counts only if the lock file has changed too, so a remount is still no copy.

**Not taken.** A volume's id needs native code, is the device's number on some file systems, and is shared by volumes from one image. Taking any change of the
lock for a copy would stop a box at each `chown -R`.

**Cost.** Putting a backup's files back into the same folder, with `lock` and `seal`, now needs `--moved`. Only ext4 was run.

**Test.** `FolderMarksTest.theSealShowsFilesThatWereCopiedIntoAFolderWithTheSameMarks`.
