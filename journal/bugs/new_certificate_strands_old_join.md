# A new certificate shut out homes whose schedulers had moved

**Found by** a model tester of the operator's tools.

**How it showed.** A returning home played nothing and a new one could not enrol, though all of control was where their file said.

**Cause.** They asked for rotations only at the file's schedulers.

**Fix.** A caller also asks the server whose certificate it could not check, on a separate connection that shows no token or certificate and checks none. Rotations are public and signed, and already came over plain HTTP. Admin ports offer them too, for publishers and servers.

**Test.** `ControlServerTest.aHomeLearnsOfANewCertificateFromControlAlone`.

**Cost.** None. Homes of 0.5.0 still need one of their file's schedulers.
