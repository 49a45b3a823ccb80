# A late server purged a title that was published after a restore

**Found by** a model tester of the operator's tools.

**How it showed.** Control's backup held an unfinished upload, and only servers that were away through the restore knew of its purge. `publish` resumed it and exited 0.
Those servers returned, and the title was deleted everywhere.

**Cause.** An unchanged title already got a new edition while any server was unheard, but a draft kept its id.

**Fix.** A restore's `Gap` records where ids went on. While any server is unheard, the leader discards a matching draft from below that before it begins an upload.

**Cost.** That upload starts over.

**Test.** `RecallTest.anUploadThatALateServerMayKnowAsPurgedIsNotResumed`, seen to fail first.
