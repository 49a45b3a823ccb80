# Pages that were alike put parts under another segment

**Found by** random broadcasts.

**How it showed.** `moments=16 event=1 parts=1 spare-from=15 ...`, in `holding.txt`.

**Cause.** Two pages of nothing but gaps have one id, and each mark was counted for both. The index then stated a wrong next number.

**Fix.** Marks are counted, not pages.

**Cost.** None.

**Tests.** The stories in `box/src/test/broadcasts/holding.txt`.
