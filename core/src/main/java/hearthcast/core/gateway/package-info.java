/** The gateway's decisions, apart from HTTP, so that the simulator can make them too. */
@NullMarked
package hearthcast.core.gateway;

import org.jspecify.annotations.NullMarked;
