/** The seams between cores, which have no sockets, threads or clocks, and whatever hosts them. */
@NullMarked
package hearthcast.core;

import org.jspecify.annotations.NullMarked;
