# A home was refused by a full origin while another had room

**Found by** a model tester of the core under faults, from reading. It was shown on a fake clock, and not on real processes.

**Cause.** `Central.pick` hashed each home to one origin by their caps alone, and a home avoids only an origin that has failed or lacks a segment.

**Fix.** For an ask that is urgent, an origin that is full counts a thousandth. If all are full, or none, homes stay where they were. A home that is turned away asks again anyway, and so gets the other pass.

**Cost.** A home that moves opens a second connection. The simulator has one origin, so this was not measured there.

**Test.** `TwoOriginsTest.homesLeaveAFullOriginForOneWithRoom`, written first and seen to fail.
