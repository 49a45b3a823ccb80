/** Disk threads, segment files and the watch on a loop. */
@NullMarked
package hearthcast.daemon;

import org.jspecify.annotations.NullMarked;
