/** The origin's decisions: lending shares of the cap, checking leases, and limiting egress. */
@NullMarked
package hearthcast.core.origin;

import org.jspecify.annotations.NullMarked;
