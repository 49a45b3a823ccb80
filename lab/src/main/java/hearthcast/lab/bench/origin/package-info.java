/** Loads one origin, and nginx with the same files, over real sockets. */
@NullMarked
package hearthcast.lab.bench.origin;

import org.jspecify.annotations.NullMarked;
