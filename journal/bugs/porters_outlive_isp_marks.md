# porters_outlive_isp_marks

**Found by** a model tester of shards and the cap.

**How it showed.** After a table marked one ISP as never lending and another as never crossing, the second's boxes still lodged at the first's, with no end.

**Cause.** A porter was checked only when it was offered. The shard kept its address, not its record, and had no way to say "leave it".

**Fix.** `Porters.suits` is asked at the offer and at each of the ward's beats. A ward whose porter fails it is offered another, or address 0, which means none.
A box of 0.7.0 takes that too, since its sockets drop what is sent to 0. Two leads of the same tester went with it: a porter that never crosses is not given a ward that does,
and a porter that has stopped lending passes no tip on, where it used to for 48 s.

**Cost.** Loading a first table moves each ward whose porter is of another ISP, with one ack.

**Tests.** `TipsTest.aBoxLeavesAPorterThatMayNotServeItThoughThereIsNoOther` and `aPorterThatHasStoppedLendingPassesNoTipOn`.
