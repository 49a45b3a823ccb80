# An origin whose disk hung on writes froze every live channel

**Found by** a model tester of the core under faults.

**How it showed.** One of two origins had its syncs and deletions blocked, as under `fsfreeze`. The channel stood still for 21 s or more at a
time, and segments never reached the player. Both origins said that they were healthy.

**Cause.** A publisher left an origin only when it failed its probe, which touches no disk. So each upload or trim took the call's whole 25 s,
on the publishing thread, and a trim waited for every origin. `DiskWatch` timed only reads.

**Fix.** `DiskWatch` times writes and deletions too, and the probe's answer says how long one takes now. While another origin that has not failed
is four times as quick, the publisher gives up a write at 2 s, and for a live stream tries the slow origin last, and does not wait for its
trim, from 0.25 s. An origin does not pass uploads to one that could not store them in time. After 10 s the origin is unhealthy, as for a read.

A short limit on the call itself was not tried: a slow line looks the same from the publisher's side, and only the origin can tell them apart.

**Cost.** An optional field, `writeMs`, in `/origin/standing`. An origin of an earlier version counts as quick. Two map operations for each file written.

**Tests.** `HungOriginTest`, written first: the upload took 37 s. `OriginHealthTest.aWriteSaysHowSlowTheDiskIsAndOneThatDoesNotReturnIsAProblem`.
Only the tester's script shows the trim and the slow disk.
