/** Threads, clocks and sockets for the cores, and the peer protocol. */
@NullMarked
package hearthcast.net;

import org.jspecify.annotations.NullMarked;
