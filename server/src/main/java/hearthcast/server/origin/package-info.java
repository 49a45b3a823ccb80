/** The origin's process: its store, the uploads that fill it, and the repairs that keep it whole. */
@NullMarked
package hearthcast.server.origin;

import org.jspecify.annotations.NullMarked;
