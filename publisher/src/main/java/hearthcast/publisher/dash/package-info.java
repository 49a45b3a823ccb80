/** Follows a live MPD, and writes the one that players get. */
@NullMarked
package hearthcast.publisher.dash;

import org.jspecify.annotations.NullMarked;
