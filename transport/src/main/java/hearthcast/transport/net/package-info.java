/** Threads, clocks and sockets for the cores, and the path from an origin. */
@NullMarked
package hearthcast.transport.net;

import org.jspecify.annotations.NullMarked;
