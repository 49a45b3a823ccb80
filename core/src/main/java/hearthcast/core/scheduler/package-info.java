/** A shard: leasing the slots that boxes lend, directing copies, and admitting requests to central. */
@NullMarked
package hearthcast.core.scheduler;

import org.jspecify.annotations.NullMarked;
