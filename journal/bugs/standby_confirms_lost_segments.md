# A standby confirmed a recording with lost segments that lay in its own spool

**Found by** a tester of the origins, on real processes.

**How it showed.** A publisher spooled while one of two origins was away, and died. A running standby with the same folder took over, and
the other origin then lost its disk. The standby exited with 0, while 7 of 19 segments got 503.

**Cause.** The spool was taken on only at a publisher's start. The wait for second copies passed over segments that had no copy at all.

**Fix.** The end takes the spool on again, less what has left the window. After the wait it asks every origin, since an earlier edition's
segments need not be at that edition's keepers, and exits with 1 if a listed segment is on none. That costs one more listing for each edition.

**Test.** `SecondCopiesTest.theEndSendsWhatAnotherPublisherSpooledOrSaysThatItIsLost`.
