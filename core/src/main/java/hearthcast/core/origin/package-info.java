/** The origin's decisions: checking tickets, ranking transfers, and limiting egress. */
@NullMarked
package hearthcast.core.origin;

import org.jspecify.annotations.NullMarked;
