/** A home's process: it puts the cores on a loop, and gives them a disk cache and a gateway. */
@NullMarked
package hearthcast.box;

import org.jspecify.annotations.NullMarked;
