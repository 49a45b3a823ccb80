# A TLS client that did not read could stop a whole port

**Found by** a model tester of what surrounds the programs, from the JDK's source.

**How it showed.** In a test: closing a connection never returned while its client left a reply unread. The JDK closes overdue, idle and finished connections in the same way,
on the threads that run the port, and control's port is open to all. It also kept a server from stopping.

**Cause.** The close waits for any write in progress, and then writes TLS's closing record, both on a blocking socket. A plain port closes its socket first.

**Fix.** `AbortingEngine` hears of the close first. It interrupts the connection's writer, which closes the socket, and gives nothing more to write.

**Cost.** The ports send no closing record. Replies state their length or are chunked, so a client can still tell one that was cut short.

**Test.** `AdminServerTest.closingAConnectionNeverWaitsForAClientThatDoesNotRead`, seen to fail first.

**Since then** the JDK's server has [been replaced](../doors.md) by one that never blocks in a close, and `AbortingEngine` has gone. The test stays.
