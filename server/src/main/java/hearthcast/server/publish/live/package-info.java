/** Follows a growing package, and writes the channel's one timeline. */
@NullMarked
package hearthcast.server.publish.live;

import org.jspecify.annotations.NullMarked;
