# `--moved` as root cost a box its id

**Found by** a model tester of credit.

**How it showed.** After `--moved` as root, a box that ran as its own user said "identity.json is damaged; delete it". Doing so lost the id, and 12.8 MB of receipts.

**Cause.** Root wrote both identity files anew, for itself alone. `IdentityFile` took any failed read for damage, and a new enrolment wrote over a spare that it could not read.

**Fix.** `SmallFile`, now in `common`, tells content, absence and failure apart, and tries three times. An identity is called damaged only if both copies were read. A spare that cannot be read is set aside, and tried as a former identity at each start. `FolderLock` refuses root a folder whose lock another user owns, for servers too. Going by the folder's owner was rejected: a container's root often runs in a volume of the host's user.

**Test.** `FolderLockTest`, and `IdentityFileTest.anIdentityThatCannotBeReadIsNeitherCalledDamagedNorReplaced` and `aSpareThatCannotBeReadOutlastsANewEnrolment`.

**Cost.** Root must `chown` such a folder before it takes it over.
