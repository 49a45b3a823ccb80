/** The scheduler's process: it puts each shard on a loop, and gives it an admin port. */
@NullMarked
package hearthcast.server.scheduler;

import org.jspecify.annotations.NullMarked;
