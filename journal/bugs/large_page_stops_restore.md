# A large page of the catalogue stopped a restore

**Found by** a model tester of replication, from reading.

**How it showed.** In a test: 256 titles of 220 tracks were published after the backup, and the restored control never resumed.

**Cause.** It logged each page of the servers' directory as one command, and a command may have 4 MiB where a page may have 8.

**Fix.** It logs only what the entry reads, which is names and ids.

**Test.** `RecallTest.aPageThatIsLargerThanACommandHoldsUpNoRestore`, seen to fail first.
