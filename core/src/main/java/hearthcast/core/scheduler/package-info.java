/** A shard: granting viewers boxes and passes for an origin, and ordering copies and relays. */
@NullMarked
package hearthcast.core.scheduler;

import org.jspecify.annotations.NullMarked;
