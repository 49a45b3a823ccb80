/** The viewer as a library: fetches verified segments from any thread. */
@NullMarked
package hearthcast.client;

import org.jspecify.annotations.NullMarked;
