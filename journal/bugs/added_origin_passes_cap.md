# A restored control gave away the share of an origin that its backup lacks

**Found by** a model tester of the servers, by reading. It was shown with real control replicas in a test.

**How it showed.** An origin is added after the backup. Control is restored, and resumes while every server that knows of that origin is cut off. The first origin gets the whole cap, beside the second's half.

**Cause.** Shares were held only for origins that the restored settings list.

**Fix.** A control that resumes on the operator's word also holds an even share for each silent origin that only its `cluster.toml` lists, as for a retired one. If there are several, and most witnesses are silent, it holds all, since shares may have moved among them.
That is decided before the entry is written, so 0.5.0's logs replay as they ran.

**Cost.** Control cannot tell such an origin from one that was listed and never applied. Its share is then unused until it is applied and started, or `apply --stopped` runs without it. `status` calls it retired meanwhile.

**Left, and impossible.** If control's `cluster.toml` lacks the origin too, nothing that control can read differs from a cluster that never had it. The restore's first step is to put back the latest file. `RetiringOriginsTest.andForOneThatItsOwnFileLacksToo` is expected to fail.

**Tests.** `RecallTest.roomIsLeftForASilentOriginThatWasAddedAfterTheBackupUntilItIsHeard`, seen to fail first, and `orUntilTheOperatorSaysThatItHasStopped`; `RetiringOriginsTest`. The tester's script could not run: its `publish` exited with 1 for the servers across the cut.
