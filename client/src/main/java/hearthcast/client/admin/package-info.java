/** Calls to servers' HTTP ports, and the metrics that they answer with. */
@NullMarked
package hearthcast.client.admin;

import org.jspecify.annotations.NullMarked;
