/** The origin's process: its store, the uploads that fill it, and the repairs that keep it whole. */
@NullMarked
package hearthcast.origin.host;

import org.jspecify.annotations.NullMarked;
