/** Runs a channel's publisher: its start, its indexes, standing by and taking over. */
@NullMarked
package hearthcast.publisher.channel;

import org.jspecify.annotations.NullMarked;
