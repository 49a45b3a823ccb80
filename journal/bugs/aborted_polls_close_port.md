# Reset connections closed a public port for good

**Found by** a model tester of what surrounds the programs: sockets, disks and locales.

**How it showed.** After 2,048 clients had reset their connections between request and reply, a scheduler's or control's port closed every new connection, while `/health` and `status` passed.

**Cause.** `Listener` left the last flush to `HttpExchange.close()`. The JDK swallows a failure there and closes the socket, but leaves the connection in the set that `maxConnections` counts. Its source shows the same for the draining of an unread request body, which `sendResponseHeaders` does by itself for an empty reply.

**Fix.** `Listener` closes both streams itself, so a failure reaches the JDK's handler, which forgets the connection. Every port is a `Listener`. `maxRspTime` would also free the places, but would cut off long exports.

**Test.** `ListenerTest.aClientThatResetsBeforeTheReplyKeepsNoPlace`; without the fix, call 2,050 is not taken. A variant with an empty reply passed without the fix, since that flush throws, and was dropped.

**Cost.** None. A client that stays connected and never reads a long reply still holds its one place.
