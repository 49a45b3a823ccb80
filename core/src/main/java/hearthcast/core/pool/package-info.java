/** Getting a segment's chunks, for a player or a copy: finding a pool of boxes, and sharing ranges among them. */
@NullMarked
package hearthcast.core.pool;

import org.jspecify.annotations.NullMarked;
