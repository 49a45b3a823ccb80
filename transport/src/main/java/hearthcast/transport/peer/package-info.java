/** The path between homes: loss recovery and congestion control over UDP. Only HomeTransport knows of sockets and clocks. */
@NullMarked
package hearthcast.transport.peer;

import org.jspecify.annotations.NullMarked;
