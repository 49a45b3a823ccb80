/** The seams between cores, which have no sockets, threads or clocks, and whatever hosts them. */
@NullMarked
package hearthcast.protocol;

import org.jspecify.annotations.NullMarked;
